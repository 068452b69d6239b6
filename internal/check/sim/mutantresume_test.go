//go:build mutants

package sim_test

// resumeMutants break the operator's part of rule 8, and the prompt refusal of routes that have no quorum.
func resumeMutants() []scriptedMutant {
	const dir, resume, fleet = "check/sim", "control/routes/resume.go", "server/peers/fleet.go"
	const resumed, waited = "TestRebootedServersServeBesideADeadOwnerOnceResumed", "TestOwnersThatOnlyOneProcessMissesAreWaitedFor"
	return []scriptedMutant{
		{"resume-by-default", dir, resumed, "(value|restart): ", one(resume, "wait == 0 || ", "")},
		{"resume-in-a-dry-run", dir, resumed, "value: ", one(resume, "if !order.DryRun {", "if true {")},
		{"resume-at-once", dir, "TestResumeAfterNeedsNoOperator", "value: ", one(resume, "changed+wait", "wait")},
		{"resume-a-lost-disk", dir, "TestResumeTrustsNoDiskThatIsKnownToBeLost", "value: ", one(resume, " && serves(c, r, alive)", "")},
		{"every-vouch-resumes", dir, "TestAnOperatorsWordCoversNoLaterReboot", "value: ", []edit{
			{"control/routes/restart.go", "!w.Counts(id, d.Config.Server(id).Proven()) {", "!w.Counts(id, d.Config.Server(id).Lost) {"},
			{"control/routes/restart.go", "Server: id}", "Server: id, Resumed: len(r.Vouched) > 0 && r.Vouched[0].Resumed}"},
		}},
		{"wait-for-dead-owners", dir, "TestARouteWithTwoDeadOwnersRefusesPromptly", "stuck: ",
			one("server/coord/phase.go", " && !o.Peers.Gone(id)", "")},
		{"gone-by-the-controllers-word", dir, waited, "stuck: ", one(fleet,
			"k.unansweredSince != 0 && now-max(k.downSince, k.unansweredSince)", "now-k.downSince")},
		{"gone-by-ones-own-word", dir, waited, "stuck: ", []edit{
			{fleet, "k.downSince != 0 && ", ""}, {fleet, "!slices.Contains(p.Fleet().Down, id)", "false"},
		}},
	}
}
