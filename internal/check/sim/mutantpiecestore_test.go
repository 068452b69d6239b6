//go:build mutants

package sim_test

// pieceStoreMutants break the proofs by which the piece store leaves out a lookup or a sync.
func pieceStoreMutants() []scriptedMutant {
	const dir, again = "store/pieces", "TestAPieceThatIsPutAgainIsStoredOnce"
	in := func(file, from, to string) []edit { return one(dir+"/"+file, from, to) }
	return []scriptedMutant{
		{"stored-pieces-pass-for-new", dir, again, "pieces count as", in("newcomers.go", " && noneSince(id)", "")},
		{"older-eras-pass-for-new", dir, again, "pieces count as", in("newcomers.go", " && id.Era() >= s.since", "")},
		{"emptied-filter-is-believed", dir, again, "pieces count as", in("newcomers.go", "s.since = s.unseen", "")},
		{"forgotten-arrivals-are-skipped", dir, "TestRecentArrivalsAreThoseOfTheIndex", "and the index",
			in("recent.go", "r.after = r.arrivals[0].seq", "")},
		{"drop-overlooks-its-frame", dir, "TestADropThatSharesAFrameWithItsPutTakesEffect", "want no such piece",
			in("commit.go", "o.ID == id", "false")},
		{"hung-disk-keeps-every-reader", dir, "TestADiskThatHangsKeepsOnlyAFewReaders", "have left the disk",
			in("turns.go", "if r.forClient {\n\t\tt.Work +=", "if r.forClient {\n\t\tt.Work = 1; _ =")},
	}
}
