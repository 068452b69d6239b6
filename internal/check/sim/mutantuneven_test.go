//go:build mutants

package sim_test

// unevenMutants let one poor member hold up repair or coding, or misjudge what a disk has lost or a body has waited.
func unevenMutants() []scriptedMutant {
	const dir, takeOver, stuck = "server/blob/holder", "TestAnotherHolderCodesWhileTheCoderCannot", "stuck: "
	in := func(file, from, to string) []edit { return one(dir+"/"+file, from, to) }
	evenly := in("shown.go", "by.slowness[a.member] - by.slowness[b.member]", "0")
	unaware := one("sys/arrival/holdup.go", "h.running() // after a pause", "// after a pause")
	return []scriptedMutant{
		{"slow-member-supplies-copies", dir, "TestASlowMemberDoesNotSetThePaceOfRepairingCopies", stuck, evenly},
		{"slow-member-supplies-shards", dir, "TestASlowMemberDoesNotSetThePaceOfRebuildingShards", stuck, evenly},
		{"stuck-coder-is-awaited", dir, takeOver, "tidy: ", in("code.go", "now >= g.coder.takeOverAt", "false")},
		{"coder-is-replaced-for-good", dir, takeOver, "beside a coder", in("stripes.go", "h.standBack(q.Group)", "")},
		{"queued-shards-time-out", dir, "TestCodingKeepsUpWhileEverySyncIsSlow", stuck,
			in("courier.go", "put, batchTimeout)", "put, putTimeout)")},
		{"refused-shard-is-decoded-again", dir, "TestAShardThatTheDiskRefusesIsNotDecodedAgain", "twice: ",
			in("repair.go", "!errors.Is(failure, errAbsent)", "failure == nil")},

		{"dropped-part-is-a-fault", dir, "TestADiskThatNamesADroppedPartIsNoFault", "faults: ",
			in("group.go", "h.healIfBack(id, present)", "")},
		{"failed-disk-is-back", dir, "TestDisksThatFailInServiceStayFaults", "faults: ",
			in("loss.go", "return !hasDisk(present, mark)", "return false")},
		{"dropped-route-is-a-lost-disk", "check/sim", "TestADiskIsWholeAfterItsInterimOwnerHasDroppedARoute",
			"restart: ", one("server/diskcheck.go", "s.interim.Load() == nil || ", "true || ")},
		{"no-saved-witness", "check/sim", "TestADiskFromAMinuteWithNoControlPlaneIsFoundOutAfterAPowerCut",
			"value: ", one("server/testimony.go", "req.Witness.Keep && ", "false && ")},
		{"no-late-witness", "check/sim", "TestResumeHeedsAKeeperThatHasMissedTheDiskCheck",
			"whose disk has gone back", one("proto/config/refuted.go", "shown.Seq > d.Log", "false")},

		{"wait-counts-from-a-read", "sys/arrival", "TestABodyThatWasHeldUpIsLateBeforeItsFirstRead", "waited", unaware},
		{"pause-waits-for-a-beat", "sys/arrival", "TestAPauseCountsBeforeTheHeartbeatHasNoticedIt", "waited", unaware},
	}
}
