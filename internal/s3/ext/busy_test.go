package ext

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

func TestWhichKeyIsTooBusyForTheReservationOfAComplete(t *testing.T) {
	now := time.Unix(1e9, 0)
	for name, test := range map[string]struct {
		writes             int
		every, ago, commit time.Duration
		want               bool
	}{
		"a line of saves":           {17, 5 * time.Millisecond, 2 * time.Second, time.Millisecond, true},
		"one that has ended":        {17, 5 * time.Millisecond, time.Minute, time.Millisecond, false},
		"an autosave":               {17, time.Second, 0, time.Millisecond, false},
		"an autosave on slow disks": {17, 300 * time.Millisecond, 0, 80 * time.Millisecond, true},
		"rare saves on slow disks":  {17, 3 * time.Second, 0, time.Second, false},
		"two quick saves":           {2, time.Millisecond, 0, time.Millisecond, false},
	} {
		var origins []record.Ballot
		for i := range test.writes {
			origins = append(origins, record.Ballot{Counter: uint64(now.Add(-test.ago - time.Duration(i)*test.every).UnixNano())})
		}
		if got := IsBusy(&record.Record{Origin: origins[0], Lineage: origins[1:]}, now, test.commit); got != test.want {
			t.Errorf("%s: busy is %t", name, got)
		}
	}
}
