package owner

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// The read takes many times as long as the log is kept, and names on both sides of it keep changing.
func TestAWholeReadOutlastsTheLogAndMissesNoChange(t *testing.T) {
	const files = 100
	r := newRig(t)
	r.Store.SetEraseDeadline(4 * time.Second)
	u, written, shown := r.under(""), map[string]uint64{}, map[string]uint64{}
	write := func(i int) {
		name := fmt.Sprintf("%03d", i%files)
		written[name]++
		r.want(r.commit(u, name, written[name]), wire.OK)
	}
	for i := range files {
		write(i)
	}
	began := r.Store.Head().Seq
	var v wire.ScanVerdict
	for page := 0; !v.Done; page++ {
		if page > 2*files {
			t.Fatalf("the read has only reached %q", v.Cursor.Rest)
		}
		write(7 * page)
		r.do(func() {
			env.Sleep(r.process, 200*time.Millisecond)
			reply := r.Scan(&wire.Scan{Routes: []wire.ScanRoute{{Under: u, Cursor: v.Cursor}}})
			v = reply.Scan.Routes[0]
			for _, d := range reply.Scan.Digests {
				shown[d.Key.Name] = d.Ballot.Counter
			}
		})
	}
	if r.Store.Trimmed() <= began {
		t.Fatal("the test needs the log to be trimmed")
	}
	for name, counter := range written {
		if shown[name] != counter {
			t.Errorf("%s was last shown with counter %d, and has %d", name, shown[name], counter)
		}
	}
}
