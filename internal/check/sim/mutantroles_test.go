//go:build mutants

package sim_test

// roleMutants break the rules for a site's role and for the copying of teams.
func roleMutants() []scriptedMutant {
	of := func(name, test, symptom, file, from, to string) scriptedMutant {
		return scriptedMutant{"role-" + name, "ops/standby", test, symptom, one(file, from, to)}
	}
	const (
		site, orders, teams = "proto/config/site.go", "control/orders/standby.go", "ops/standby/teams.go"

		switching = "TestASwitchAndItsLateOrders"
		paused    = "TestAPausedWorkerBringsBackNoSetting"
		goneBack  = "TestASourceThatHasGoneBackChangesNoTeam"
	)
	return []scriptedMutant{
		of("settles-at-once", switching, "before its windows", site, "w.FixedAt < c.Site.RoleAt", "false"),
		of("late-order", switching, "two primaries", orders, "site.RoleAt != seen", "false"),
		of("follows-its-own-standby", switching, "behind it", teams, "source.Site.Standby &&", "false &&"),
		of("new-bucket-serves-clients", switching, "a primary's window", "proto/config/buckets.go",
			"Standby: e.Site.Standby", "Standby: false"),
		of("teams-out-of-order", paused, "on top", orders, "site != order.Base", "false"),
		of("rollback-unseen", goneBack, "is missed", teams, "t.nextBreak(source, own)", "config.Unbroken"),
		of("break-forgotten", "TestAComparisonSettlesADoubt", "wrong outcome", site, "f.SawBreak || ", ""),
		of("gone-after-a-break", goneBack, "is missed", teams, "n.Kept, n.Gone = n.Gone, nil", "n.Kept = n.Gone"),
		of("revocation-undone", goneBack, "is back", teams, " || own.HasRevoked(k.ID)", ""),
		of("two-doubts-are-no-break", "TestOnlyTwoUnprovenOwnersOfOneWindowAreABreak", "is missed", "proto/config/breaks.go",
			"discounted >= Quorum", "discounted > Quorum"),
		of("bucket-known-by-name", "TestABucketThatIsMadeAnewInheritsNothing", "passes for", teams,
			" || own.Identity() != source.Identity()", ""),
	}
}
