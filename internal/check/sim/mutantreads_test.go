//go:build mutants

package sim_test

// readMutants break the reading of coded blobs (rule B3).
func readMutants() []scriptedMutant {
	const dir, read = "server/blob", "server/blob/reader/reader.go"
	return append(bufferMutants(), []scriptedMutant{
		{"shard-unchecked", dir, "TestARottenShardIsNotServed", "are wrong",
			one(read, "blocks.Check(blob.Piece(c.kind)); err != nil", "blocks.Check(blob.Piece(c.kind)); err != nil && c.kind == record.Copy")},
		{"decoded-unchecked", dir, "TestAWrongShardWithSoundChecksumsIsNotDecodedAndIsReplaced", "are wrong",
			one("proto/stripe/decode.go", "if digest(sums) != binary", "if false && digest(sums) != binary")},
		{"shards-never-hedged", dir, "TestAnyThreeHoldersSupplyACodedBlobForOneHedge", "took",
			one(read, "if !c.late && !c.isPart() {", "if !c.isPart() {")},
		{"range-reads-every-shard", dir, "TestARangeReadsOnlyItsShardsInOneRoundTrip", "asked for",
			one(read, "last-first+1 == r.codec.K", "last >= first")},
	}...)
}
