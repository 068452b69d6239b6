package coord

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// A plain write from before versioning may have reached a single owner. It can turn up until a versioned window has
// completed, and it keeps nothing of the file that it replaces. So until then a client is shown a file from before
// versioning only if every owner that may have such a write shows that file, or else after a round, whose ballot is
// above that write's (rule V2).

// roundsAtOnce is how many exposed files a listing commits again at one time.
const roundsAtOnce = 32

// unversionedWindows returns the windows whose writes a client's request must allow for.
func (o *op) unversionedWindows() []config.Window {
	from, floor := o.chain.VersionedFrom, o.chain.Floor()
	if !o.forClient || o.window.Versioning == record.Unversioned || from <= floor {
		return nil
	}
	return o.chain.Windows[:from-floor]
}

// isExposed reports whether a write from before versioning may yet replace the file that some owners have shown.
func (o *op) isExposed(name string, t *findings) bool {
	if !t.winner.Live || t.winner.Ballot.Window >= o.chain.VersionedFrom || record.Internal(name) {
		return false
	}
	return slices.ContainsFunc(o.unversionedWindows(), func(w config.Window) bool {
		return w.Votes(t.holders) < len(w.Owners)
	})
}

// mayShow reports whether a query's winner may be shown to the request's caller as it stands.
func (o *op) mayShow(t *findings) bool { return t.confirmed(o.window) && !o.isExposed(o.key.Name, t) }

// readExposed reads those of a survey's files that may need a round, as far as the page has room for them.
// One after another, a page of them would outlast its client.
func (l *lister) readExposed(s *survey) (map[string]record.Record, error) {
	if !slices.ContainsFunc(s.routes, func(r *surveyedRoute) bool { return len(r.unversionedWindows()) > 0 }) {
		return nil, nil
	}
	type read struct {
		candidate
		peek peek
		err  error
	}
	var reads []*read
	for c := range s.candidates() {
		if c.exposed && c.Name >= l.From && len(l.page.Files)+len(reads) < l.Limit {
			reads = append(reads, &read{candidate: c, peek: peek{l.peek.isOn()}})
		}
	}
	var failed env.Latch
	env.Each(l.Runtime, reads, roundsAtOnce, func(r *read) {
		if failed.IsOpen() {
			return
		}
		var own *peek // a peek is not safe for concurrent use
		if l.peek != nil {
			own = &r.peek
		}
		r.err = l.confirm(&r.candidate, own)
		if r.err != nil {
			failed.Open()
		}
	})
	found := make(map[string]record.Record, len(reads))
	var err error
	for _, r := range reads {
		found[r.Name], err = r.Record, cmp.Or(err, r.err)
		if r.peek.on {
			l.peek.on = true
		}
	}
	return found, err
}
