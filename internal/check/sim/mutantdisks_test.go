//go:build mutants

package sim_test

// diskMutants break rules D2 to D4. Scripts catch the finer points: see holderMutants and groupMutants.
func diskMutants() []mutant {
	const holder = "server/blob/holder/"
	return []mutant{
		{"disks-complete-on-two-faults", safety, 3000, one("control/groups/epochs.go", " && !g.isBlocked()", "")},
		{"disks-loss-while-stopped-unnoticed", safety, 3000, one(holder+"loss.go", "h.stock.Wiped = wiped", "h.stock.Wiped, h.stock.Shelves = wiped, nil")},
		{"disks-never-healed", liveness, 3000, one(holder+"loss.go", "l.Awaited, isBack)", "l.Awaited, func(record.Position) bool { return false })")},
	}
}
