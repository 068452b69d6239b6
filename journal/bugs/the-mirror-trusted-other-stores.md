# The mirror took other stores' behaviour on trust

**Found by** testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A key got another file's bytes | A second 1xx answer was taken for the final one, and the connection kept | Read on to the final answer | `TestInterimAnswersGiveNoKeyAnothersBytes` |
| An app's save in `rclone serve s3` was replaced | That store ignores `If-None-Match` | Try each kind of condition on a probe file first | `TestNoWriteReliesOnAConditionThatTheDestinationIgnores` |
| Only 1,000 buckets came from R2 | It pages by `NextContinuationToken` | Follow that, and refuse an unfinished page with no token | `TestBucketsAreListedToTheirEnd` |
| Part of a versioned SeaweedFS folder was left out | Its plain listing ends early | List the versions too | `TestFilesThatOnlyAListingOfVersionsHasAreCopied` |
| An empty file of 1970 was left out | With no ETag it had the look of absence | It counts as having no date | `TestAnEmptyFileOf1970WithNoETagIsCopied` |
| All tags were dropped | S3 counts tags only for a key that may read them | Ask once for each bucket, and compare again what was noted without that right | `TestAKeyThatCannotReadTagsFailsTheRunAndABetterOneMendsTheCopies` |
| No gzip file came from Google's store | It unpacks them unless the call accepts gzip | Ask again with gzip if an answer has no length | `TestAFileComesAsItIsStored` |

R2, S3 and Google's store were stand-ins, checked against their makers' documentation.

**Rejected.** Accepting gzip in every call lets a proxy pack plain files.

**Cost.** Two more calls for each bucket, and a second listing of a versioned one. A store that gives no lengths is asked twice for each file. The first run with an older state asks both stores about every file. A destination that ignores conditions, or a key that may not read tags, needs `--accept-loss`.
