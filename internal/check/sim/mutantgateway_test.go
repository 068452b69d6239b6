//go:build mutants

package sim_test

// gatewayMutants break rule P1, and the bounds of what a gateway may do.
func gatewayMutants() []scriptedMutant {
	const (
		routing, forward = "../test/routing", "../client/forward.go"
		tickets          = "TestATicketGivesAGatewayTheBytesOfOneDownloadAndNoOthers"
		late             = "TestAGatewayDatesAWriteWhoseReservationComesLate"
		twice            = "TestASecondAttemptAtACallOnABucketUndoesNothing"
		everyKind        = "TestEveryKindOfWriteLeavesAFrozenServerAndUndoesNothingWhenThatWakes"
	)
	return []scriptedMutant{
		{"l7-any-reservation-counts", "check/sim", "TestAWriteThatAGatewayHeldBackUndoesNoLaterOne", "a read finds",
			one("../client/shared/extension/extension.go", "waited < time.Second", "true")},
		{"l7-late-reservation-used", routing, late, "the servers got",
			one(forward, "extension.InTime(k.sender.Waited())", "true")},
		{"l7-dated-afresh", routing, late, "the servers got", one(forward, "-int64(waited)", "")},
		{"gateway-form-loses-its-token", routing, everyKind, `want "later"`,
			append(one("s3/form/form.go", "extension.ReservationHeader, ", ""),
				one("s3/ext/tail.go", `case tail != "":`, `case tail != "" && p.R.Method != "POST":`)...)},
		{"gateway-deletion-loses-its-token", routing, everyKind, `want "later"`,
			one("s3/delete.go", "writes[i].Reserved = &reservations[i]", "_ = i")},
		{"gateway-needs-a-forms-end", routing, "TestAFormThatLacksOnlyItsEndIsNotSaidToHaveFailed", "got 503",
			one("../client/call.go", "spare: k.spare(),", "")},
		{"gateway-keeps-any-body", routing, "TestAGatewayKeepsNoStrangersBody", "held",
			one(forward, "response.StatusCode == http.StatusOK && k.keepBody()", "k.keepBody()")},
		{"bucket-call-shares-no-token", "check/sim", twice, "taken effect twice",
			one("server/object/bucket.go", "b.Token = bucketCallOf(p.Caller).token", "b.Token = 0")},
		{"bucket-call-deletes-a-newer-bucket", "check/sim", twice, "taken effect twice",
			one("server/object/bucketcall.go", "id <= c.lastBucket", "true")},
		{"expired-complete-stops-no-other-attempt", "check/sim", "TestAForgottenAttemptAtACompleteDoesNotEndItsUpload",
			"the third attempt", one("server/upload/complete.go", "m.reopen(found)", "error(nil)")},
		{"long-copy-keeps-its-date", "check/sim", "TestALongReservedCopyIsDatedAtItsEnd", "is dated",
			one("server/coord/reservation.go", "!w.Outlasted ||", "true ||")},
		{"doubt-gives-its-reservation-up", "check/sim", "TestAWriteInDoubtKeepsItsReservationWhileTheOwnersTakeIt", "a write in doubt ends",
			one("server/coord/reservation.go", "!w.mayHaveLanded()", "w.exposure != inDoubt")},
		{"doubt-counts-as-landed", "check/sim", "TestAWriteInDoubtThatTheOwnersRefuseSucceedsOnlyIfItHasLanded", "the second attempt ends",
			one("server/coord/write.go", "w.lookBack(w.first, errBelowMark)", "error(nil)")},
		{"ticket-for-any-range", "s3", tickets, "got 206", one("s3/ext/ticket.go", "t.First <= span.First && ", "")},
		{"ticket-for-any-key", "s3", tickets, "got 206", one("s3/ext/ticket.go", "!own && !signer.ReadsRoutes", "!own && false")},
	}
}

// passMutants break rules G2, G3, G6 and G7.
func passMutants() []mutant {
	const holder, server, gateway = "s3/ext/pass.go", "server/blob/passes.go", "gateway/direct/download.go"
	return []mutant{
		{"pass-g2-any-blob", "access", 100, one(holder, "call.Get.Blob.Blob() != g.blob.ID", "false")},
		{"pass-g2-any-gateway", "access", 100, one(holder, ", Key: p.Gateway", "")},
		{"pass-g2-never-expires", "access", 100, one(holder, " p.Now().After(g.until),", "")},
		{"pass-g2-for-a-cut-blob", "access,history", 100, one(server, "!extents[p.end-1].isWhole()", "false")},
		{"pass-g3-all-at-once", "access", 100, one(server, "min(got+wire.PassesAhead, p.end)", "p.end")},
		{"pass-g3-ends-at-the-last-pass", liveness, 100, one(server, "\tfor got < p.end {\n", "for got < p.end {\nif given == len(p.extents) { return written, nil }\n")},
		{"pass-g3-holds-nothing", liveness, 100, one("server/object/held.go", "\trelease := b.holds.Hold(b.file)\n", "release := func() {}\n")},
		{"pass-g6-never-repeats", liveness, 100, one(gateway, "case pass.Offset == 0:", "case pass.Offset < 0:")},
		{"pass-g6-gives-up-a-later-blob", liveness, 100, one(gateway, "case errors.Is(err, reader.ErrInterrupted):", "case pass.Offset > 0:")},
		{"pass-g7-believes-an-early-pass", "history", 100, one(gateway, "d.ahead[0].Blob == first.Blob && ", "")},
		{"pass-g6-skips-a-blob", safety, 100, one(server, "left: p.extents[got:]", "left: p.extents[min(got+1, len(p.extents)-1):]")},
	}
}

// pushMutants break rules G4 to G6.
func pushMutants() []mutant {
	const pool, server = "server/blob/pushes/pool.go", "server/blob/pushed.go"
	return []mutant{
		{"push-g4-leaks-the-unused", "leaked", 100, one(pool, "unused.Release()", "")},
		{"push-g5-trusts-checksums", safety, 100, one(pool, "order.MAC[:]) != 1", "order.MAC[:]) < 0")},
		{"push-g6-counts-a-missing-push", safety, 100, one(server, "o.pushes.wasted.Store(true)\n\t\t\to.Peers.Send(to, put, timeout, done)", "done(&wire.Reply{}, nil)")},
	}
}

// latePushMutants let a gateway's pushes cost others.
func latePushMutants() []scriptedMutant {
	const (
		pool, server = "server/blob/pushes/pool.go", "server/blob/pushed.go"
		late         = "TestALatePushHoldsUpOnlyItsOwnUploadAndNotForLong"
	)
	return []scriptedMutant{
		{"pushes-fill-the-pool", "server/blob/pushes", "TestOneConnectionTakesHalfOfThePool", "push 4",
			one(pool, "in.used+cost(size) >", "0 >")},
		{"pushes-never-expire", "server/blob/pushes", "TestAPushExpires", "push 2", one(pool, ".made >= life", ".made >= 100*life")},
		{"pushes-leave-two-copies", "server/blob", "TestAHolderIsSentOnlyTheBytesThatItLacks", "lacks blob",
			one(server, "case err != nil ||", "case err != nil || o.acks.Load() >= config.Quorum ||")},
		{"pushes-before-format-7", "server/blob", "TestOnlyMiddlingUploadsArePushedAndOnlyFromFormat7", "format 6",
			one(server, "cfg.Format >= format.Seven", "cfg.Format >= format.Seven-7")},
		{"pushes-keep-their-places", "server/blob", late, "in the window", one(server, "flight.answered()", "_ = flight")},
		{"pushes-make-holders-look-slow", "server/blob", late, "looks", one("server/peers/health.go", "kind == wire.KindPutPush &&", "false &&")},
	}
}
