package owner

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
)

// inherit hands the state of each of a bucket's routes that has been split, once or several times, to the routes that
// now cover its span. The records stay where they are. The caller holds the lock.
func (o *Owner) inherit(c *config.Config, bucket record.BucketID) {
	b := c.Bucket(bucket)
	if b == nil {
		return
	}
	for _, parent := range slices.Clone(o.buckets[bucket]) {
		if c.Route(parent.Route) != nil {
			continue
		}
		o.remove(parent)
		values := []records.Value{{Name: stateName(parent.Route)}}
		var children []*holding
		for _, ref := range b.Routes {
			if ref.From < parent.Span.From || ref.From > parent.Span.To {
				continue
			}
			child := &holding{state: parent.state, loaded: parent.loaded, pulled: parent.pulled, proposals: parent.proposals.clone()}
			child.Route, child.Span, child.Cursors = ref.ID, c.Route(ref.ID).Span, slices.Clone(parent.Cursors)
			children, values = append(children, child), append(values, child.value())
		}
		saved := o.Store.Submit(records.Batch{Values: values})
		for _, child := range children {
			child.saved = saved
			o.add(child)
			child.floorSince = parent.floorSince // or every key would seem to have just changed, and late calls be refused
			o.unreported.Insert(child.Route)
		}
	}
}
