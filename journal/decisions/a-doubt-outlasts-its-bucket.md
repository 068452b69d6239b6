# A write in doubt when its bucket goes

A write that races a DeleteBucket can get 500, with "no such bucket" as the cause in the log. That looks like a 404 that was given the wrong status, and the fix looked like one line.

It is not. The 500 comes only if the write has sent its record, and 404 would promise that nothing was stored. The writer cannot tell these two runs apart:

- Its commits were lost on their way, and the empty bucket was deleted.
- Only their answers were lost. Somebody read the file, deleted it, and deleted the bucket, with all the records that could have told.

`TestAWriteThatWasSeenBeforeItsBucketWentStaysInDoubt` plays the second, and the mutant `doubt-ends-with-the-bucket` is the one line. So the answer stays 500, and the client's retry gets `NoSuchBucket`.

A writer that heard every owner refuse its commit could say 404. It would have to wait for answers that no quorum needs, to save one retry in a rare race. We did not build that. `TestAWriteThatEveryOwnerRefusesLearnsThatItsBucketHasGone` is expected to fail for it.
