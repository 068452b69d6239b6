package handover

import (
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestHowFarAPingTakesALink(t *testing.T) {
	const quiet, changed, scans = 1, 2, 0
	at := func(seq record.Seq) record.Position { return record.Position{Run: 7, Seq: seq} }
	listed := &wire.Touched{UpTo: 30, Buckets: []record.BucketID{changed}}
	for name, c := range map[string]struct {
		touched *wire.Touched
		refresh bool
		bucket  record.BucketID
		reached record.Position
		want    record.Seq
	}{
		"a quiet bucket":                {listed, false, quiet, at(10), 30},
		"one that a scan took further":  {listed, false, quiet, at(35), 35},
		"one from before the list":      {listed, false, quiet, at(9), scans},
		"one from another run":          {listed, false, quiet, record.Position{Run: 5, Seq: 25}, scans},
		"a changed bucket":              {listed, false, changed, at(10), scans},
		"one that was scanned since":    {listed, false, changed, at(20), 20},
		"no list, and a change":         {nil, false, quiet, at(10), scans},
		"no list, and no change":        {nil, false, quiet, at(20), 20},
		"no list, and time to catch up": {nil, true, quiet, at(20), scans},
	} {
		n := news{since: at(10), refresh: c.refresh, end: at(40), changed: 20, touched: c.touched}
		if got, level := n.reach(c.bucket, c.reached); level != (c.want != scans) || level && got != at(c.want) {
			t.Errorf("%s: it reaches %v, and is level: %v", name, got, level)
		}
	}
}
