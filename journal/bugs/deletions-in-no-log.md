# Deletions were in no log, and one key pushed others out of the access log

**Found by** testers (models), as `keys/02`, `trails/05`, `assumed/03` and `keys/06`.

**How it showed.** A lifecycle rule's deletions left no line, and nor did whoever set the rule. `--log-level warn` and journald's rate limit dropped the others. No line named a version. Refused DeleteObjects with long keys made the access log drop other calls.

**Causes.** Only the S3 front end wrote the line, as an ordinary one of the level Info. The access log slept for 100 ms however much waited, and any line could take its whole buffer.

**Fix.** Package `deletionlog` writes the line for both, past the level, and rules wait while the log is crowded. The unit lifts journald's limit. The access log writes a full batch at once, and a line that would pass half of its buffer counts its keys instead.

**Cost.** A rule that expires a million versions logs a million lines.

**Tests.** `TestARulesDeletionsAreLogged`, `TestDeletionsAreLoggedAtEveryLevel`, `TestLongLinesPushOutNoOthers`, `TestAFullBatchIsWrittenAtOnce`.
