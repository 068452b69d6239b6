# Sessions that are stored nowhere

## The problem

A sign-in service had to create a key for each user, through the control plane, with a credential that could also create an admin's key. A thousand sign-ins pushed every order out of `baton changes`, and one prefix covered all of a key's buckets. boto3's AssumeRole got an error of S3's shape, which it showed as `Unknown`.

## The design

A token is its parent's access key, the session (name, end, packed policy) and a MAC. One HMAC-SHA-512 gives the MAC, the session's access key and its secret.
After its signature, a request *is* the parent's: the same `config.Key`, connections, tickets and checks before each change. `s3/sessions.go` can only refuse more. So no bug in a policy gives a session more than its parent.

| Choice | Why, and what lost |
|---|---|
| The signer derives from the parent's line of the cluster's secret | The reservation key ends at a rotation. The parent's secret key would let its holder forge a session of any length. |
| The policy is judged at the front door only | It never changes, and names buckets by name. `access.Decide` knows `Write` alone, and would have needed a put, a delete and a version's removal told apart in every backend call. |
| The end is judged when a call arrives, like a presigned URL's | A key's expiry is judged again at the commit. With sessions of 15 minutes, that would fail large uploads that S3 lets finish. |
| A session cannot call AssumeRole | A chain needs a list of policies in the token, and nobody has asked for one. |
| No policy reaches a bucket's settings | People write `s3:*` on a bucket and on one folder. Under an admin's key, that would let a user publish the bucket or expire all of it. |
| `?` is refused | With `*` alone, matching never goes back. Otherwise a DeleteObjects could cost 1,000 keys times 1,024 bytes times 2,048 characters. |
| The server answers a gateway's reservation of an AssumeRole as repeatable | A gateway takes the POST for a browser's form. So gateways of 0.6.0 forward it, and the new one needed no change. It costs one more round trip. |
| Sessions have 16,384 cache slots of their own | In the keys' cache they would push keys out. |

## What it costs

`go test ./internal/s3 -run '^$' -bench Sessions -cpu 1`, three runs on an idle AMD EPYC. The time includes the client, and the backend is a fake.

| µs for a call | Runs | Against a key |
|---|---|---|
| GET of 4 KiB with a key | 78, 77, 79 | |
| With one session | 80, 82, 82 | 1.02 to 1.06 |
| With 100,000 sessions in turn | 108, 90, 96 | 1.18 to 1.37 |
| AssumeRole with two statements | 126, 127, 123 | |

Three real servers and their load on three cores of a busy machine, by [this patch](../patches/cost-of-sessions.patch), two rounds. The first round's key came first, and is likely to be cold.

| | µs of the servers' CPU | Calls a second |
|---|---|---|
| GET with a key | 162, 118 | 11,300, 15,400 |
| With 1,000 sessions | 138, 120 | 13,700, 15,300 |
| With 100,000 sessions in turn | 166, 148 | 11,100, 12,800 |
| AssumeRole at one server | 98, 81 | 17,300, 23,300 |

The goals were 10,000 sessions a second on a server, and under 1.1 times a key's cost. **A session that is not cached misses the second goal,** by some 25 µs.
It derives the parent's signer, checks the token, and derives Signature Version 4's signing key by four HMACs. Only the first could be saved, by a cache for each parent. More slots would cost about 1 KB each.
