# Keys with a prefix and an expiry

**Problem.** Every key lasted for ever and reached all of its buckets. Rights were judged in two places, by two different rules: `s3.require` at the door, and `Pass.check` before each change.

**Choice.** One pure function, `access.Decide`, takes a key, a time, an action, a bucket and a name. Both places call it, and the front end's own type of needs is gone.
The name defaults to the empty one, which is outside every prefix. So a new call on a bucket is closed to a narrow key until somebody opens it, and a write whose `Pass` has no name is refused.
One test walks the table of operations with a narrow key and an expired one, so it also covers calls that are added later.

| Question | Choice | Why |
|---|---|---|
| A listing of more than the prefix | Refused | Narrowing it in silence would show `sync --delete` a bucket without most of its files. |
| A prefix for each bucket of a key | One for all | Two keys do the same, and a grant stays 7 bytes. |
| An empty `--prefix`, or `--expires 0` | Refused | A script's unset variable would make a wide key. So the order's fields are pointers. |
| Removing expired keys by a timer | No: `key revoke --expired` | The cluster's time follows most clocks, and can jump by years. |
| The error for an expired key | 403 `InvalidAccessKeyId` | S3's `ExpiredToken` is about session tokens. The backup already stops at this code. |

**Waiting for format 5 was not enough.** The controller's check runs only in a new controller. One of 0.4.0 ignores unknown JSON fields, so it would have answered a new command line with a key for the whole bucket. The command line now asks for the format first.
In the other direction, 0.4.0's `export` would have dropped the prefix, and an import would have widened the key. The controller now refuses to list narrow keys to a program that does not state format 5. `--no-destroy` had both holes too.

**Cost.** A few readings of the clock for each call. No allocation was added, as `TestTheAllocationsOfEachCall` shows.
