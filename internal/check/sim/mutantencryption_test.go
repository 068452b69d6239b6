//go:build mutants

package sim_test

// encryptionMutants repeat a key stream, leave something plain, take a wrong key for damage, or claim too much.
func encryptionMutants() []scriptedMutant {
	const (
		keys, pieces, records = "store/keyfile", "store/pieces", "store/records"

		keyfile, seal, declare = keys + "/keyfile.go", "sys/seal/seal.go", "control/format.go"

		unopened  = "TestAFolderThatDoesNotOpenGetsNoNewKey"
		confirmed = "TestAClusterIsEncryptedOnceNoFolderIsPlain"
		shows     = "plain: false, found"
	)
	return []scriptedMutant{
		{"encrypt-with-one-salt", "sys/seal", "TestNoTwoSealsShareAKeyStream", "sealed alike",
			one(seal, "must(io.ReadFull(k.random, salt))", "")},
		{"encrypt-for-any-use", "sys/seal", "TestOnlyItsKeyAndUseOpenUnchangedBytes", "gives <nil>",
			one(seal, "k.derive(salt, use)", `k.derive(salt, "")`)},
		{"encrypt-pieces-alike", pieces, "TestNoTwoWritesOfAPieceShareAKeyStream", "stored alike",
			one(pieces+"/encrypt.go", "stream := d.key.NewStream()", "stream := crypt.Stream{}")},
		{"encrypt-no-piece", pieces, "TestOnlyAPlainFolderShowsNamesAndBytes", shows, []edit{
			{pieces + "/encrypt.go", "stream.XOR(d.encrypted, data, 0)", "copy(d.encrypted, data)"},
			{pieces + "/read.go", "if stream != nil {", "if stream != nil && false {"}}},
		{"encrypt-no-record", records, "TestOnlyAPlainStoreShowsNamesAndBytes", shows,
			one(records+"/open.go", "sealer{o.Key}", "sealer{}")},
		{"encrypt-a-spool-twice", "s3/spool", "TestAQueueIsEncryptedAndChangesItsKeyAfterAFailedWrite", "key opens",
			one("s3/spool/spool.go", "q.keyIsFresh = false", "")},
		{"encrypt-wrong-secret-as-damage", keys, unopened, "want the folder is encrypted under",
			one(keyfile, "case key == nil && len(wraps) > 0:", "case false:")},
		{"encrypt-with-anothers-key", keys, unopened, "is written to",
			one(keyfile, "names[marker] != markerPrefix+key.ID()", "false")},
		{"encrypt-under-a-retired-secret", keys, "TestNoPowerLossTakesAKey", "the retired secret gives",
			one(keyfile, "slices.DeleteFunc(slices.Clone(extended), ring.isRetired)", "extended")},
		{"encrypt-beside-a-plain-member", "control", confirmed, "with a plain member",
			one(declare, "len(plain) > 0 || !allAnswered", "len(plain) < 0 || !allAnswered")},
		{"encrypt-beside-a-silent-member", "control", confirmed, "with a silent member",
			one(declare, "|| !allAnswered", "&& allAnswered")},
		{"encrypt-and-take-a-plain-boot", "control", confirmed, "a plain boot",
			one("control/register.go", "d.Config.RefusesPlain(s)", "false")},
		{"encrypt-by-a-header-alone", "s3", "TestOnlyAnEncryptedClusterClaimsSSE", "encrypted=false",
			one("s3/encryption.go", "!q.config.Encrypted {\n\t\treturn s3err.NotImpl", "false {\n\t\treturn s3err.NotImpl")},
	}
}
