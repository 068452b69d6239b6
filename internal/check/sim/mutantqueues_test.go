//go:build mutants

package sim_test

// queueMutants break the queues behind the front door (docs/internals/load.md).
func queueMutants() []scriptedMutant {
	const (
		disk, disks   = "store/pieces", "store/pieces/turns.go"
		owner, owners = "server/owner", "server/owner/turns.go"
		peers, window = "server/peers", "server/peers/window.go"

		passes = "TestABucketThatAsksADiskForLittlePassesOneThatAsksForMuch"
		reads  = "TestReadsOfTheStoreTakeTurnsByBucket"
		inTurn = "TestCallsWaitForAWindowInTurn"
		unfit  = "TestAFullWindowMakesItsServerUnfit"
	)
	return []scriptedMutant{
		{"disk-ignores-buckets", disk, passes, "the light bucket waited", one(disks, "uint64(a.Bucket), cmp", "0, cmp")},
		{"disk-ignores-slow-syncs", disk, "TestADiskWithSlowSyncsIsGivenMoreForEach", "blobs took",
			one(disks, "int64(2*d.syncTime.Time()/quickByte)", "0")},
		{"copy-outwaits-its-writer", "check/sim", "TestAThirdCopyThatExpiresInADisksQueueIsRepaired", "no copy has expired",
			one("server/blob/holder/handlers.go", "req.Payload, req.Left)", "req.Payload, 0)")},
		{"owner-ignores-buckets", owner, reads, "another bucket's query", one(owners, "uint64(req.Team())", "0")},
		{"listings-ignore-buckets", owner, reads, "another bucket's listing", one(owners, "uint64(l.spans[0].Bucket)", "0")},
		{"query-outwaits-its-caller", owner, reads, "a query that expires", one(owners, "t.Patience = req.Left", "")},
		{"round-queues-behind-reads", owner, reads, "a round that has begun", one(owners, "Urgent: req.Urgent()", "Urgent: false")},
		{"window-ignores-buckets", peers, inTurn, "another bucket's read", one(window, "uint64(req.Team())", "0")},
		{"commit-waits-for-a-window", peers, inTurn, "no commit waits", one(window, "case req.Urgent():", "case false:")},
		{"writes-begin-past-a-backlog", peers, inTurn, "a new write, by commits", one(window, "case req.Commit != nil, q", "case q")},
		{"full-holder-is-fit", peers, unfit, "is fit", one("server/peers/health.go", "h.Failing || k.windows.isFull(e)", "h.Failing")},
		{"full-owner-is-asked", peers, unfit, "is fit", one("server/peers/health.go", "c += hungAfter", "")},
		{"flood-shuts-out-commits", "proto/rpc", "TestHandlersAreBounded", "an urgent",
			one("proto/rpc/server.go", "&& j.request.Urgent()", "&& false")},
		{"blobs-ignore-buckets", "check/sim", "TestSlowHoldersRefuseNoBlobOfALightBucketBesideAFlood", "the light bucket got",
			one("server/blob/window.go", "uint64(s.key.Bucket)", "0")},
		{"refused-reads-ask-again", "check/sim", "TestSlowOwnersRefuseTheReadsOfTheBucketThatFloodsThem", "was not refused",
			one("server/coord/phase.go", "c.status == wire.Overloaded && !satisfied", "false")},
	}
}
