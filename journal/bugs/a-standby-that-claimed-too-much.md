# A standby copied in the clear, and its lag hid lost bytes

**Found by** testers (models).

**How it showed.** A plain standby that 0.5.0 had paired, or whose primary was encrypted later, stored that primary's files in the clear. And a standby that knew of lost bytes showed a lag of seconds, so `promote` said that it had every earlier write.

**Cause.** Only pairing and `switch` compared the sites' encryption. The lag came from the workers' debts alone.

**Fix.** Workers compare the encryption at each look, and owe every file while the standby is plain and its source is not. Keys, revocations and buckets still arrive. Both status commands, `promote` and the metric give no lag while any file is lost.

**Cost.** Such a standby falls behind until it is encrypted. What it has stored in the clear stays until then. Lost bytes are still copied again only after `accept`.

**Test.** `TestAPlainStandbyGetsNoFileOfAnEncryptedPrimary`, `TestAStandbyCopiesAgainTheBytesThatItHasLost`.
