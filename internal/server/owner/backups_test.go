package owner

import (
	"testing"

	"baton.example/baton/internal/proto/config"
)

// Every report calls Backups, and a server whose report is late counts as down. Fake time charges nothing for work, so
// a walk shows here by the list of all routes that it allocates.
func TestAReportFromADiskInDoubtWalksNoRoutesWhileNothingChanges(t *testing.T) {
	walks := func(inDoubt bool) bool {
		r := newRig(t)
		renewed := r.fix(config.Owners{1, 2, 3})
		r.complete(renewed)
		r.commit(r.under("k"), "k", 1)
		r.process.Kill()
		r.disk.PowerLoss()
		r.change(config.Delta{Boots: []config.Boot{{Name: "s1", Intact: true, InDoubt: inDoubt}}})
		r.open()
		if backups := r.Backups(); len(backups) > 0 || len(r.Held()) == 0 {
			t.Fatalf("the server holds the routes %v, and has the backups %v", r.Held(), backups)
		}
		allocations := testing.AllocsPerRun(1000, func() { r.Backups() })
		r.change(config.Delta{Boots: []config.Boot{{Name: "s1"}}})
		if backups := r.Backups(); inDoubt && len(backups) != 1 {
			t.Errorf("once its disk counts as lost, the server has the backups %v", backups)
		}
		return allocations > 0
	}
	if walks(false) {
		t.Fatal("each report from a proven disk walks all its routes")
	}
	if walks(true) {
		t.Error("each report walks all the server's routes")
	}
}
