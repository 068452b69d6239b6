package sim

import (
	"io"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
)

const groupSalvaged Mark = "group salvaged while its disks were late"

// ExpectedOfDisks returns the marks that some tens of seeds of RunDisks must reach between them.
func ExpectedOfDisks() []Mark {
	return []Mark{
		diskLate, diskGone, diskEmptied, diskCut, diskCutRunning, diskRolledBack, twoFaults, memberHealed, memberRecalled, slotMoved,
		groupSalvaged,
	}
}

// RunDisks is a storm of late and damaged disks, in which slots move and members are given up, while few files are replaced.
func RunDisks(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawDiskProfile, func(s *sim) []func() {
		return []func(){s.begin, s.salvageSometimes, s.storm, s.outlastOneFault, s.recover}
	})
}

func drawDiskProfile(w *world.World) profile { return drawPlainDiskProfile(w).varied(w) }

func drawPlainDiskProfile(w *world.World) profile {
	p := drawPlainProfile(w)
	p.isDrill, p.furtherDisks, p.settings.ReplaceAfter, p.settings.ReplaceRoutes = false, 1+w.IntN(2), time.Second, 256
	p.files, p.scratchFiles, p.prefilled, p.pBlob, p.pLarge, p.pMultipart = 8, 0, true, 1, 0, 0
	p.length, p.long, p.faultGap = 10*time.Second, world.Pick(w, 3*time.Second, 8*time.Second), world.Pick(w, 1500*ms, 4*time.Second)
	p.ahead, p.pDrain, p.pLoseDisk = 0, world.Pick(w, 0, 0.7), world.Pick(w, 0.1, 0.5)
	p.faults = []fault{delayDisks, delayDisks, damageDisk, world.Pick(w, crash, partition, pause, failSync, changeController)}
	return p
}

// salvageSometimes has an impatient operator salvage groups whose disks are only late. Nothing may be lost once those are back,
// even if their servers have ceased to be members (rule D4). No disk is destroyed from then on: it might have the only piece.
func (s *sim) salvageSometimes() {
	if s.Chance(0.7) {
		return
	}
	s.pDrain = 1
	s.After(s.Between(0, s.length/2), func() {
		s.repeat(time.Second, func() {
			s.salvaging = true
			s.outside.Go(func() {
				done, err := s.operator().Salvage(api.Salvage{Confirm: true})
				s.Logf("operator: salvage: %+v, error %v", done, err)
				s.reachIf(groupSalvaged, err == nil && len(done.Groups) > 0)
			})
		})
	})
}
