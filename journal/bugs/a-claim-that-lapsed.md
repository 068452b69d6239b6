# K38: a write outlived its claim on a quota (partly open)

**Found by** a tester (a model).

**How it showed.** A quota of one file held two: after a write had stalled for 3 s, after its server had died with the record on one owner, or after the keepers of its claim had restarted or handed over.

**Cause.** A claim vanished when it lapsed, or with its keepers, while its record could still arrive. A write whose keepers did not answer, or whose bucket could not be counted, was let through.

**Fix.** Room is free again only once its write is settled.

- A claim names its key. When it lapses, a keeper commits the key's value again under a new ballot, and only then forgets the claim. The record is then either counted or refused.
- A write looks at its claim before each sending of its record, and takes the room afresh if the claim has lapsed. One that ends in doubt does not release its claim.
- A keeper does not answer for its first 3 s, by when every claim that it had is renewed or over. It passes its claims on when its route moves.
- A write that cannot be checked waits.

**Cost.** Writes beyond the allowance wait for up to 3 s after two keepers have restarted, and get 503 while two are down or the bucket cannot be counted. Claims are still in memory. So a record that is held up on its way can pass a quota if two keepers also lose its claim: both restart, or what they pass on at a handover is lost.

**Test.** `TestAWriteThatStallsKeepsToTheQuota`, `TestAWriteThatResumesTakesItsRoomAgain`, `TestAWriteWhoseServerDiesKeepsToTheQuota`, `TestAClaimOutlastsARestartOfItsKeepers` and `TestAClaimOutlastsAHandoverOfItsKeepers`. `TestAStalledRecordKeepsToTheQuotaThoughItsKeepersRestart` is expected to fail.
