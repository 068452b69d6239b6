package holder

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	client "baton.example/baton/internal/server/blob"
)

// isLost applies the first half of rule D6 on a server.
func (r *rig) isLost(on *server, b *blob, latest *config.Config) (lost bool) {
	on.process.Do(time.Minute, func() {
		census := client.Census{Client: r.clientOn(on)}
		verdicts, _ := census.Lost([]client.Extent{{Blob: record.Blob{ID: b.ID}}}, func() (*config.Config, error) { return latest, nil })
		lost = slices.Contains(verdicts, true)
	})
	return lost
}

// Neither the asker nor the old holders have heard of the epoch under which the blob was staged.
func TestNoBlobIsLostUnderAnEpochThatIsNotTheLatest(t *testing.T) {
	r, a, b, c := newRig(t)
	asker, heirs := r.servers[8], r.servers[3:6]
	if !r.isLost(asker, r.newBlob(1, 100), r.config) {
		t.Fatal("a blob that nobody has was not found lost")
	}
	a.stale, b.stale, c.stale, asker.stale = true, true, true, true
	r.move(heirs...)
	if staged := r.put(heirs...); r.isLost(asker, staged, r.config) {
		t.Error("verdict: a blob with three copies was called lost")
	}
}
