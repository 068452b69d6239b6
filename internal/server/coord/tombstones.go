package coord

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// Tombstones returns the highest record of each name with a prefix on a key's route, which has only tombstones there.
// Each is no older than the last that had been acknowledged when the call began. It may be unconfirmed.
func (c *Coordinator) Tombstones(on record.Key, prefix string, timeout time.Duration) ([]record.Entry, error) {
	o := c.newOp(ByID(on)).within(timeout)
	l := lister{op: o, Selection: Selection{Prefix: prefix, Limit: 1}, routes: map[config.RouteID]*op{}, plainLeft: 1}
	var all []record.Entry
	for last := false; !last; {
		var s *survey
		if err := o.run(func() (err error) {
			s, err = l.survey()
			return err
		}); err != nil {
			return nil, err
		}
		for _, server := range s.servers {
			if server.reply != nil {
				all = append(all, server.reply.Entries...)
			}
		}
		l.From, last = s.reach()
	}
	slices.SortFunc(all, func(a, b record.Entry) int {
		return cmp.Or(a.Key.Compare(b.Key), b.Record.Ballot.Compare(a.Record.Ballot))
	})
	return slices.CompactFunc(all, func(a, b record.Entry) bool { return a.Key == b.Key }), nil
}
