# Access keys

**Problem.** 40,000 teams need keys. A new key must work at once on any server, a revoked one must stop within seconds, and neither may make
reads and writes depend on the control plane.

**Where they live.** In the config, which already spreads from server to server, is synced on each, and is rebuilt from them. Its B-tree makes a change cost
the same at any size: the median create took 1.9 to 2.5 ms with 10 keys and 1.7 to 2.5 ms with 40,000 (`BenchmarkKeys`; 16 cores of a busy 32-vCPU AMD EPYC VM).
The secret is an HKDF of the cluster's secret and the access key, so the config, its copies and the wire hold none.

**The access key contains the config version that created it.** With a random id, a server that lacks a key cannot tell "revoked" from "not here yet", and has to
ask the controller, as it does for a missing bucket. Then any stranger can load the controller, and with the controller down a revoked key gets 503 instead of 403.
With the version in the id, a config at or past it is the whole answer. For a later version the server can still derive the secret, so it asks only after the signature
has held. It also settles a repeated create that arrives after the revocation: that makes another id, whose secret nobody was shown, so no tombstones are needed.

**Checking at the front door is not enough.** The front end authorizes a name, and the coordinator looks the name up again on every pass. Between the two, a slow upload's
bucket can be deleted and created again for another team. Passing ids instead of names would have changed every call, and a new call could forget to.
So a request gets a coordinator that is confined to its key, and the one function through which every pass finds its route checks the key. With that check
removed, `TestABucketNameDoesNotCarryRights` has its upload into the new team's bucket acknowledged. The same check stops an upload whose key is revoked halfway.

**A server that is cut off.** Three options, of which the first was only reasoned about:

| | Revocation | Cost |
|---|---|---|
| A lease from the controller | Bounded everywhere | Every team is locked out when the control plane is down, which breaks a promise that matters more |
| Only the usual spread of the config | A stale server learns from the answers to the very request that it should have refused | None |
| Compare configs with other servers at least every 2 s (chosen) | Bounded, but for servers cut off together | Three pings a second while team keys are in use; one round trip after an idle spell |

The second looked sufficient, since every message carries a config version. It is not: with the comparison switched off, `TestRevocationReachesAServerThatWasCutOff`
reads the file with the revoked key just after the cut heals. The third costs no availability, because a server that reaches no other has no quorum.

**Cost for each request** (`go test -run - -bench Authorize -cpu 1 ./internal/s3`, three runs):

| | µs | allocations |
|---|---|---|
| The root | 1.1 to 1.2 | 0 |
| 10 keys in turn | 1.9 | 7 |
| 40,000 keys in turn | 5.6 to 5.9 | 24 |
| The same, with the cache cut to one slot | 7.1 to 8.3 | 47 |

The cache is an array of 131,072 slots indexed by the key's random token, with no lock and no eviction. Taking all keys in turn is its worst case: a quarter of them
share a slot and derive their signing key each time. It saves less than expected there, and 6 µs for a busy key. A better cache could save at most 4 µs more.

**Default settings broke both common presigners.** The Go SDK's URLs had always worked. Printing the others' showed that boto3 still presigns with Signature Version 2,
and that the JavaScript SDK signs the CRC32 of an empty body into every upload URL. Reports of what AWS does with the latter disagree; users expect the upload to work.
Version 2 signs few parameters, so it is taken only for calls on one file and with no unsigned parameter: a listing's holder could otherwise take off its prefix.
