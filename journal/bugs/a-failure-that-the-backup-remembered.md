# One failed call kept all of a bucket's deleted files in the vault

**Found by** a model that read the code.

**How it showed.** One refused HeadBucket made the run name every deleted file of that bucket as failed. The next run deleted them.

**Cause.** The mirror asks once whether the bucket is being restored, and remembered an error as it did an answer.

**Fix.** It remembers only an answer. An error fails the files that were waiting for it, and the next file asks again.

**Cost.** More calls while they fail.

**Test.** `TestOneFailedQuestionKeepsNotAllOfABucketsDeletedFiles`.
