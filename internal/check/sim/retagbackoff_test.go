package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// The cut ends while the call is in time. The call then loses its turn, and its wait to try again must not make it late.
func TestARetagThatIsCutOffBrieflyOutlastsASwap(t *testing.T) {
	s := newVersionScene(t)
	s.save("first")
	var refusal error
	for i := 0; i < 100 && refusal == nil; i++ {
		s.block(roundsBeginning().from(s.n))
		end := s.begin(tagging(record.VersionRef{}, "scan=clean"))
		s.Run(coord.Prompt - 200*ms) // begin has taken another 100 ms
		s.do(t, s.other, saveK("swap", ifAnything))
		refusal = end()
		s.Run(time.Second)
	}
	succeeds(t, refusal)
}
