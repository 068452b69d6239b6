package peers

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

func queryOf(bucket record.BucketID, intent wire.Intent) wire.Request {
	return wire.Request{Query: &wire.Query{Key: record.Key{Bucket: bucket}, Intent: intent}}
}

// fill sends s2 so many windows' worth of a request, and counts the answers.
func (l *links) fill(windows int, req wire.Request) (answered *int, perWindow int) {
	answered, perWindow = new(int), int(windowWork/req.Work())
	for range windows * perWindow {
		l.Peers.Send(2, req, time.Second, func(*wire.Reply, error) { *answered++ })
	}
	return answered, perWindow
}

func TestAFullWindowMakesItsServerUnfit(t *testing.T) {
	for errand, req := range map[wire.Errand]wire.Request{
		wire.ReadingRecords: queryOf(1, wire.Look), wire.WritingRecords: {Commit: &wire.Commit{}}, wire.WritingBytes: {PutCopy: &wire.PutCopy{}},
	} {
		withLinks(t, func(l *links) {
			isUnfit := func() bool {
				owners := []config.ServerID{2, 3, 4}
				l.Rank(owners)
				return l.Health(2, errand).Failing && (errand == wire.WritingBytes || slices.Index(owners, 2) == 2)
			}
			l.fill(1, req)
			if !isUnfit() {
				t.Errorf("%v: a server with a full window is fit", errand)
			}
			env.Sleep(l.process, 2*time.Millisecond)
			if isUnfit() {
				t.Errorf("%v: it stays unfit once it has answered", errand)
			}
		})
	}
}

func TestCallsWaitForAWindowInTurn(t *testing.T) {
	commit := wire.Request{Commit: &wire.Commit{}}
	for name, c := range map[string]struct {
		flood, last wire.Request
		// The last call ends after so many windows' worth of the flood, which has five.
		least, most int
	}{
		"the same bucket's read":  {queryOf(1, wire.Look), queryOf(1, wire.Look), 5, 5},
		"another bucket's read":   {queryOf(1, wire.Look), queryOf(2, wire.Look), 1, 2},
		"a read beside writes":    {queryOf(1, wire.Propose), queryOf(1, wire.Look), 0, 1},
		"a commit":                {queryOf(1, wire.Propose), commit, 0, 1},
		"a round that has begun":  {queryOf(1, wire.Propose), queryOf(1, wire.Promise), 0, 1},
		"a new write, by commits": {commit, queryOf(1, wire.Propose), 5, 5},
	} {
		withLinks(t, func(l *links) {
			answered, perWindow := l.fill(5, c.flood)
			env.Sleep(l.process, time.Microsecond)
			began := l.process.Elapsed()
			_, err := l.Call(2, c.last, time.Second)
			waited := l.process.Elapsed()-began > 3*time.Millisecond/2
			if err != nil || *answered < c.least*perWindow || *answered > c.most*perWindow+perWindow/2 || waited != (c.least > 0) {
				t.Errorf("%s ended after %d of the flood and %v: %v", name, *answered, l.process.Elapsed()-began, err)
			}
		})
	}
}

func TestACallTellsTheTimeThatItsWaitHasLeftIt(t *testing.T) {
	withLinks(t, func(l *links) {
		l.cut = []config.ServerID{2}
		l.fill(1, queryOf(1, wire.Look))
		if _, err := l.Call(2, queryOf(1, wire.Look), time.Second/2); !errors.Is(err, wire.ErrTimeout) || l.left != time.Second {
			t.Errorf("a call that expired in the queue was sent with %v left: %v", l.left, err)
		}
		_, _ = l.Call(2, queryOf(1, wire.Look), 2*time.Second)
		if l.left < 1400*time.Millisecond || l.left > 1600*time.Millisecond {
			t.Errorf("a call that waited for half a second was sent with %v left", l.left)
		}
	})
}
