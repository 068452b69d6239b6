package reclaim

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

const fixedAt = 10

func v(counter uint64) record.Ballot { return record.Ballot{Window: 1, Counter: counter} }

func window(owners ...config.ServerID) config.Window {
	return config.Window{Owners: config.Owners(owners), FixedAt: fixedAt, OpenEra: 7}
}

// shows is the answer of a server that counts, and whose record was first written under the ballot that it has.
func shows(server config.ServerID, counter uint64) answer {
	return answer{Voter: config.Voter{Server: server}, Finding: wire.Finding{Ballot: v(counter), Origin: v(counter)}}
}

func (a answer) naming() answer {
	a.Names = true
	return a
}

func (a answer) promising(counter uint64) answer {
	a.Promise = v(counter)
	return a
}

func (a answer) restarted() answer {
	a.Since = fixedAt + 1
	return a
}

func (a answer) firstWritten(counter uint64) answer {
	a.Origin = v(counter)
	return a
}

// The blobs were named by a record of origin 5.
func TestRelease(t *testing.T) {
	steady, moving := []config.Window{window(1, 2, 3)}, []config.Window{window(1, 2, 3), window(3, 4, 5)}
	for _, c := range []struct {
		name    string
		windows []config.Window
		answers []answer
		want    verdict
	}{
		{"two owners show a later record", steady, []answer{shows(1, 6), shows(2, 6), shows(3, 5).naming()}, dead},
		{"the later record is on one owner", steady, []answer{shows(1, 6), shows(2, 5).naming(), shows(3, 5).naming()}, undecided},
		{"the later record never arrived", steady, []answer{shows(2, 5).naming(), shows(3, 5).naming()}, live},
		{"nobody answers", steady, nil, undecided},
		{"one of the two has restarted", steady, []answer{shows(1, 6), shows(2, 6).restarted()}, undecided},
		{"a round is under way", steady, []answer{shows(1, 6), shows(2, 6), shows(3, 5).promising(7)}, undecided},
		{"a round has committed an older value", steady, []answer{shows(1, 9).firstWritten(4), shows(2, 9).firstWritten(4)}, undecided},
		{"the writer has proposed the blobs again", steady, []answer{shows(1, 9).naming(), shows(2, 9).naming()}, live},
		{"only the old window shows it twice", moving, []answer{shows(1, 6), shows(3, 6), shows(4, 5).naming()}, undecided},
		{"the old window has not been heard", moving, []answer{shows(4, 6), shows(5, 6)}, undecided},
		{"both windows have", moving, []answer{shows(1, 5).naming(), shows(3, 6), shows(4, 6)}, dead},
	} {
		got := undecided
		if winner, ok := confirmedRecord(c.windows, c.answers); ok {
			got = releaseVerdict(v(5), winner)
		}
		if got != c.want {
			t.Errorf("%s: verdict %d, want %d", c.name, got, c.want)
		}
	}
}

func TestSweep(t *testing.T) {
	floor := window(1, 2, 3)
	for _, c := range []struct {
		name    string
		answers []answer
		want    verdict
	}{
		{"all show another record", []answer{shows(1, 6), shows(2, 6), shows(3, 6)}, dead},
		{"all show none", []answer{shows(1, 0), shows(2, 0), shows(3, 0)}, dead},
		{"all name it", []answer{shows(1, 6).naming(), shows(2, 6).naming(), shows(3, 6).naming()}, live},
		{"two answer", []answer{shows(1, 6), shows(2, 6)}, undecided},
		{"they differ, and none names it", []answer{shows(1, 6), shows(2, 6), shows(3, 7)}, undecided},
		{"one has a promise above", []answer{shows(1, 6), shows(2, 6), shows(3, 6).promising(7)}, undecided},
		{"a promise below means nothing", []answer{shows(1, 6), shows(2, 6), shows(3, 6).promising(5)}, dead},
		{"one has restarted", []answer{shows(1, 6), shows(2, 6), shows(3, 6).restarted()}, undecided},
	} {
		if got := sweepVerdict(&floor, c.answers); got != c.want {
			t.Errorf("%s: verdict %d, want %d", c.name, got, c.want)
		}
	}
}

func TestOnlyErasClosedBeforeTheFloorAreSwept(t *testing.T) {
	floor := window(1, 2, 3)
	closed, open := record.NewBlobID(1, floor.OpenEra-1, 0), record.NewBlobID(1, floor.OpenEra, 0)
	if !sweepable(&floor, []record.BlobID{closed}) || sweepable(&floor, []record.BlobID{closed, open}) {
		t.Error("the floor's first open era is not where sweeping ends")
	}
}

func TestABucketThatIsNotYetKnownIsNotDeleted(t *testing.T) {
	c := &config.Config{}
	c.LastBucket = 3
	if !bucketDeleted(c, 3) || bucketDeleted(c, 4) {
		t.Error("deleted and unknown buckets are mixed up")
	}
}
