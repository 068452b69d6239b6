//go:build mutants

package sim_test

// waitMutants break the rules on who waits for a repair or for room, and on what a write is told after waiting.
func waitMutants() []scriptedMutant {
	const room = "server/blob/room.go"
	return []scriptedMutant{
		{"repair-ignores-the-redeploy", "server/blob/holder", "TestTheGroupThatARedeployWaitsForIsRepairedFirst",
			"the batch has waited", one("sys/pace/turns.go", "queue[i].Rank < w.Rank", "false")},
		{"any-shard-takes-all-spare-room", "server/blob/holder", "TestShardsThatFreeNothingHereLeaveRoomForThoseThatDo",
			"stuck: ", one("server/blob/holder/supply.go", "Spare = h.spareFor(c)", "Spare = pieces.AllSpare")},
		{"garbage-is-awaited-twice", "server/blob", "TestAWriteIsRefusedSoonIfAnotherWaitsForAllTheGarbage",
			"waits in vain", one(room, "!advice.Rationed", "true")},
		{"garbage-is-not-awaited", "server/blob", "TestAWriteWaitsForGarbageThoughTheLastWaitedInVain",
			"before the garbage is released", one("server/blob/hope.go", "if last.dealt {", "if last.dealt && false {")},
		{"room-goes-to-whoever-asks", "check/sim", "TestRefusalsArePromptBesideATrickleOfDeletes",
			"refusals were slow", one(room, "ahead += other.Bytes + padding", "ahead += 0")},
		{"doubt-ends-with-the-bucket", "check/sim", "TestAWriteThatWasSeenBeforeItsBucketWentStaysInDoubt",
			"a write that was read", one("server/coord/write.go", "case err != nil && w.exposure == inDoubt:",
				"case err != nil && w.exposure == inDoubt && !errors.Is(err, ErrNoSuchBucket):")},
	}
}
