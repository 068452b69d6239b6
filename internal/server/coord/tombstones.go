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
	all, err := l.entriesUpTo("")
	if err != nil {
		return nil, err
	}
	slices.SortFunc(all, func(a, b record.Entry) int {
		return cmp.Or(a.Key.Compare(b.Key), b.Record.Ballot.Compare(a.Record.Ballot))
	})
	return slices.CompactFunc(all, func(a, b record.Entry) bool { return a.Key == b.Key }), nil
}

// entriesUpTo returns all that any server shows, until a quorum has been heard about the name end, or "" for all names.
func (l *lister) entriesUpTo(end string) (all []record.Entry, _ error) {
	for last := false; !last && (end == "" || l.From <= end); {
		var s *survey
		if err := l.run(func() (err error) {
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
	return all, nil
}
