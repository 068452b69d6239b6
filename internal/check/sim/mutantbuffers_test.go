//go:build mutants

package sim_test

// bufferMutants break the rule by which buffers are owned.
func bufferMutants() []scriptedMutant {
	const dir, early, leak = "server/blob", "after its release|released once", "not released"
	in := func(file, from, to string) []edit { return one(dir+"/"+file, from, to) }
	const hedged, slowCopy = "TestAnAnswerThatLosesToItsHedgeIsReleased", "TestASlowThirdCopyOutlivesItsUpload"
	return []scriptedMutant{
		{"cache-borrows-a-copy", dir, "TestTheCacheAnswersForAHolderOnlyWithWhatItStored", early,
			in("front.go", "req.Payload.Share()", "req.Payload")},
		{"cache-lends-its-own-reference", dir, "TestAPopularCodedBlobIsCachedWhole", "are wrong|" + early,
			in("cache.go", "return b.data.Share(int(from), int(to))", "return b.data")},
		{"cache-frees-a-live-entry", dir, "TestAPopularCodedBlobIsCachedWhole", early,
			in("cache.go", "c.blobs.Set(b.place, b)", "c.blobs.Set(b.place, b)\nb.data.Release()")},
		{"cache-frees-nothing", dir, "TestAReaderKeepsItsBytesThroughAnEviction", leak,
			in("cache.go", "\tb.data.Release()\n", "")},
		{"slow-copy-uncounted", "check/sim", slowCopy, early,
			in("stage.go", "Payload: s.data}", "Payload: buffer.Of(s.data.Bytes())}")},
		{"local-call-borrows", "check/sim", slowCopy, early,
			one("server/peers/peers.go", "req.Payload = req.Payload.Share()", "")},
		{"hedged-answer-kept", dir, hedged, leak, in("reader/reader.go", "r.answers.Close((*call).release)", "")},
		{"hedged-read-frees-its-winners", dir, hedged, early,
			one("proto/stripe/decode.go", "pieces[i].Slice(0, length).Share()", "pieces[i].Slice(0, length)")},
		{"read-ahead-kept", dir, "TestATransferThatFailsReleasesItsBlobs", leak, in("download.go", "defer d.abandon()", "")},
		{"padding-left-dirty", "proto/stripe", "TestShardsDoNotDependOnWhatTheirMemoryHeld", "differs",
			one("proto/stripe/stripe.go", "clear(shard[filled:])", "_ = filled")},
	}
}
