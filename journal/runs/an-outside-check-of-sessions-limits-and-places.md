# An outside check of sessions, limits and places

A model that wrote none of the three wrote these checks, and ran them on real processes on one overloaded machine. It judged answers, and not speed. Each is one run.

## Sessions, limits and meters

These ran at `2dd51dc4` or `fff91521`, and the upgrade at `38ade267`, which became `21a71d37`. The clients were boto3 and the AWS CLI.

| Promise | What ran | Result |
|---|---|---|
| A session may do no more than its key and its policy | About 60 calls, with copies, parts, URLs and forms. Each in the three modes of versioning, directly, and through a new and an old gateway. | Held |
| It ends with its parent, or at its time | A revocation, a key's expiry, and a real wait of 15 minutes, with TLS | Held |
| It outlasts a rotation, a switch and a restore | Those, and an upgrade from 0.6.0 behind an old gateway | Held |
| A limit holds within a tenth | Calls and bytes, reads and writes, at each door | 0.98 to 1.07. A first run of uploads, which offered only 1.2 to 1.4 times the limit, had 0.85. With the control plane and a server killed, up to 1.12. |
| A refusal stores nothing | The listing after each flood | Held |
| Totals never fall | 51 readings beside a kill, an empty disk and a pause; a restart of everything; two switches | Held. A killed server lost 14 calls once. No move ran beside them. |
| Upkeep is free, and the meters' record is unseen | Backup, standby, rewind, events, listings, quotas, audit, DeleteBucket | Held. Lifecycle rules were set, but none came due. |
| A large transfer is slowed, and not broken off | `aws s3 cp` of 100 MB | **Failed,** and so did lowering a limit. [Both are fixed](../decisions/limits-and-meters.md#two-faults-that-a-user-met-first). |
| Hedges add nothing | Exact counts | Held, but **not for a gateway of 0.6.0**. The manual now says so. |

At a limit of 20 calls, the CLI's three tries lost 11 of 200 small files, and it said so.

## Late writes

Each round sends 60 writes to a server or gateway, and stops that before, among or just after them. Later writes of the same keys go elsewhere. Then it goes on: at once, in stutters, or after a move, a restart or an owner's pause.
Both writes are drawn from 16 kinds, in the three modes. The later one must stand, a refused one must not be stored, and an acknowledged save must be one version.

| Program | Held-up writes | Undone or dropped |
|---|---|---|
| `2dd51dc4` | 1,020 | 0. Two alarms were the checker's, which took a copy's version for its source's. |
| `fff91521`, with a floor every second | 3,180 | 0 |
| `fff91521`, only removals of null | 3,420 | 0 |
| `38ade267` | 2,940 | 0 |
| `fff91521` beside two servers of 0.6.0 | 3,840 | 13. Each is a removal of null that went to an old server, or to a gateway that could send it there. |
| `2d3c90d5`, to see the checker fail | 1,300 | 6, all that bug |
| `fff91521` with no gap between the two writes, likewise | 540 | About 70 |

A PUT that a limit slowed for 4 s after it had arrived undid none of 36 later writes. A removal that finds no null version shows nowhere, but for an event if the key is absent.
The 34 scripts of known bugs on late writes pass at `2dd51dc4`, and 14 of them again at `21a71d37`. Only they used the Go client. A reading of the code against its proof found no gap.

The history kit found nothing in 18,371 calls at `fff91521`, or in 73,146 during an upgrade. In 60,260 at `21a71d37` it caught all 48 forgeries, and reported two things. Neither loses a write, and both are open:

- Two copies of a multipart file onto itself, with the same `x-amz-copy-source-if-match`, both got 200 beneath a later plain save. Either would have changed the ETag. 0.6.0 does the same, and with `If-Match` both get 412.
- Two sendings of one conditional Complete got 500 within 120 ms, beside a plain save. The guarantees allow that only after a stall of 250 ms. It was not tried on 0.6.0.

## The changed tests

| Tests | Verdict |
|---|---|
| `TestEveryFlawIsCaught` | As strict, and no longer left to chance |
| Splits of a swamped route | Stricter for the cluster, though the old owners may keep 1/4, where it was 1/8 |
| `code-above` in the coding tests | As strict. Those process tests no longer run at the default. |
| `TestAPutThatOutwaitsItsCallerIsNotWritten`, `TestHandlersAreBounded` | As strict about the new behaviour |
| A hung disk's readers; puts that share syncs | **Looser:** 128 readers for 16, and 9 syncs for 60 puts where 50 had 3 |
| Sessions' steps in older tests | Only added to. The seeds draw other calls. |
| `TestALongCopyHidesBeneathNoLateWriteOfFormat4` | Rightly deleted: only versions get `Began` now, and a stored record is below any first query |
| The other tests and mutants of late writes | As strict or stricter |
| `s3/admission` | **Looser.** About 35 tests became 10. A flood bounds the others' p90, and not their p98. Overloaded disks, flickering floods and a bounded queue at a stuck server have no test there. Only the old tests' names were read. |
| `TestTheOrderOfTurns` | Two rows follow the new order, on shorter inputs |

**Two promises have narrowed since `2d3c90d5`.** A busy key with versions goes on at 70 to 100% of its full rate, where it was all of it. Through a gateway, a DeleteObjects can refuse a null version that a conditional save replaces; that was a wrong answer before.
The page on load has also dropped its bound of 1.5 times on what a flood does to other buckets.

`a3fb2a61` is right on a second reading, and now has a test and a mutant of its own.
