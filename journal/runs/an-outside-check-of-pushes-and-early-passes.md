# An outside check of pushes, early passes and hidden markers

A model that wrote none of the product ran this check. Its clients and checkers are model-written too, and are not in this repository. The client that lies uses `proto/mux`.

**Result.** No run lost an acknowledged write, served a stale or wrong byte, stored copies that differ, leaked bytes or passed a quota. [One guard had a hole](#a-session-got-early-passes), which is closed.

The VM had 32 vCPUs and a load of over 100, so no time here is a measurement. The builds ran from `cbdd0f74` to `a0f0bcb2`.

## The promises

- A gateway's key alone stores nothing, reads nothing, and ends with its revocation. A blob's three copies are equal (G2, G4 to G6).
- An upload that is stored before its reservation is renewed leaves nothing if it fails, keeps within the quota, and undoes no later write.
- A gateway serves only the blob that the confirmed record names. Only a caller who may read old versions gets an early pass (G7).
- A listing shows every live file and no deleted one. A server that was away ends with every record.

## A session got early passes

A session with only `s3:GetObject` got an early pass for 9 of 10 GETs. The check asked its policy for *one of* two actions, and the test had tried only the public.
No client saw a wrong answer, but that session's gateway could read a version which had just been replaced. `a0f0bcb2` asks for `s3:GetObjectVersion`, and the test now tries a session.

## A gateway that lies

| What it did | What came of it |
|---|---|
| Pushed 16 GiB to one server, 5 million pushes of a byte, and 512 that stalled | The server wrote under 5 MB, with the uploads that ran beside. Those were all right. Its peak memory rose from 88 to 629 MB. |
| Pushed in 18 ways: lost, late, twice, short, padded, forged with the same CRC, under a used name, to no group | All 72 uploads had three copies, each read from its holder after a restart and compared. 72 more had a wrong MD5, and left nothing. |
| Asked for another blob with its own seal, another gateway's, a damaged one and none. Used a pass after 11 s. | Refused |
| Read, pushed, connected and claimed pushes after its revocation | Refused, or ignored |
| Asked for early passes with a revoked key, another team's or its own, and with ranges, conditions and HEAD | It got none |

While pushes stall, they keep that server's pool full, and uploads go the old way. G4 allows that.

## Uploads that wait for their token

- Eight were held, with their copies on disk, while their key was overwritten or deleted, their bucket deleted or made again, or their access key revoked. One got a bad token, and one hung up. Only the one that was renewed took effect, and all other bytes were freed.
- 480 of 100 KB were held under a quota of 40 MB. In three runs 303, 371 and 399 were accepted. Others got 403, or 410 since floors rose each second. 32 MB were on disk while they waited, against none on `97111c8a`: held uploads take no share of a quota until their token comes.
- Through a real gateway, with pauses, half of 3,748 uploads were given up within 30 ms if not done, and 168 calls were hedged. The holders ended with exactly three copies of each listed file.

## Under load and faults

Nine calls in ten went through two gateways, and the record was checked for linearizability. Processes were killed, paused and cut off, packets lost and power cut, while routes moved and keys were revoked.

| Build | Beside that | Calls | Faults | Pushed | Early | Broken promises |
|---|---|---|---|---|---|---|
| `cbdd0f74` | Versions, changes of mode, quotas | 31,643 | 22 | 2,860 | 545 | None |
| `cbdd0f74` | Nine keys that are overwritten and deleted all the time | 31,572 | 12 | 8,833 | 1,182 | None |
| `a0f0bcb2` | Versions, quotas, empty and full disks, a power cut of every machine | 25,476 | 14 | 2,201 | 359 | None |
| `cbdd0f74` with the race detector | Versions, quotas | 9,634 | 16 | 313 | 94 | No race or wrong answer. Two Completes got 503, and two calls took 3.1 and 3.2 s. |
| A gateway that believes early passes | As the second | 13,996 | 3 | 4,258 | 411 | Wrong bytes, twice, as there should be |

Gateways that were killed forgot their counts. The Completes with 503 were twins that raced on a slow build, and had nothing to push. They were not tried on an older build.

Pushed files were also right with versioning suspended, under a limit and a quota, and in a session. They were right after a rewind, at a standby that took over, and restored from its backup.
The tests of `gateway`, `mux`, `blob`, `pushes` and `test/routing` show no race. `TestASharedConnectionCountsAmongAServers` failed once, since it watched only one of three connections that could be closed.

## Listings

Of 1,500 keys, owners in turn missed runs of saves, deletes and removals of markers. A second owner was paused as the first came back. All 672 listings were right, in both versions, with and without folders, and with versioning enabled and suspended.
After a last absence, all three owners had every record. That held too on a build whose change log keeps 2 s in place of an hour. A build that never cuts its remembered gaps failed at once.

## Not checked

Pushes that lie over TLS, gateways of 0.6.0, an absence of a real hour, and listings of split buckets with markers.
