# A second reading of the changed tests

The reader is a model that wrote none of the changes. It read the diff of the existing tests, mutants, simulator and `.ci` from `a6fdd5b9` to `bc9e3ad5`, and that of the changelog and the users' manual. The verdicts are of that commit.

## Eased

| What | How | What restores it |
|---|---|---|
| The mutant `l4-hidden-by-an-older-program` | It went with its test, but its rule, `v.Began == 0` in `hiddenBy`, stays for records that format 4 stored. No simulator test that matches `Late\|LongCopy\|HeldUp\|SentOnce` catches the mutant. | The deleted test's half without a swap, at the newest format. That passes, and fails with the mutant. |
| `TestDisksThatFillBeforeTheirFilesAreDueAreCoded` | One seed had to make room for a quarter more files. Now each of three needs a fifth, and their sum a quarter. | A quarter for each. At `2199122f` they have 42 of 137, 42 of 136 and 41 of 136. |
| `TestAClientIsJudgedByWhatItHasTaken` | It is no looser, but its new package is not in CI's `on_sockets`. So its 200 ms run beside the stores' tests. | `transport` in that list |

## The others

| Tests | Verdict |
|---|---|
| The simulator's checks, limits and counts of seeds | Stricter: a check of zones, and delays of holders' news. A seed may now take another path. |
| The holder's rig, and the mixed repair | As strict, with format 6 as the older one |
| Rolling upgrades | Stricter, with an old gateway under load. Formats 4 and 5 now upgrade after a stop, under load. |
| The stale image | As strict: it must still be refused, and must now have made its stores |
| `test/routing` | The same assertions. A gateway's reads now take the shared path, and only three older tests also take the other. No injected fault meets a handshake. |
| Deleted: quotas, lineages, stand-ins, repair, the ledger, standbys, tags, imports, tokens and hosts beside formats 4 and 5, with five more mutants | Rightly: each needs an old peer, or a cluster that serves below format 6. Stored options and uploads' states keep their tests. |
| The void cursor, `TestNoVersionIsClearedThatCannotBeCopiedAgain`, and the swap that lost | Their scripts or formats changed, and their assertions did not |
| Zones, the mirror, events, hedges, plans of versions and lifecycle's days | They follow a change of behaviour, and are as strict about the new one |
| `internal/s3` | Moved or renamed, with their assertions. The split garbled 18 comments, where a declaration's name replaced the first word of the last line. |

## Relays that had gone blind

The bug scripts' relays rewrite the list of routes, so that a gateway keeps calling through them. That list now comes over a shared connection, so the gateway went round them. Three scripts failed their set-up, and four **passed without their fault**.
[The patch](../patches/relay-on-shared-connections.patch) mends three rigs: apply it with `patch -p1` in a copy of the scripts' folder. These are single runs at `2199122f` on a busy machine, with `gateway/07` and `leads/05` cut short.

| Script | What the relay saw | With the patch |
|---|---|---|
| `gateway/07` | No slow write | 54 |
| `leads/05` | 1 attempt in 16 Completes | 4 in each of 10 |
| `sequences/06` | 1 of 10 removals | 10 |
| `sequences/10` | None of 8 parts | 8 |

With the patch these pass, and so do `gateway/03`, `06` and `10`. Writes keep connections of their own, so their hooks are as they were.
The relay takes a frame for a request only at the start of a read, and another call can replace the head that it has noted. `gateway/03` could so miss its fault, and now asserts that the fault came.
The relays in `goclient`, `leads/17` and `leads/30` carry only the Go client, which shares no connection. `keys` has none, and no script uses that of `overlap`.

## Promises

Each of these is narrower, and the changelog says so: no rolling upgrade from 0.4.0 or 0.5.0, a versioned copy's 20 s of silence, a budget for attempts after two failures, downloads that end with a gateway's key, and the mirror's `--accept-revival`. The proxies' files in `deploy` allow for that silence.
The changelog does not say that a large download costs a gateway 60% more CPU without TLS, which the page on performance does. Nor does it say that `baton-lab coding` now only times a rebuild.

## Not read

New test files, most of the load generator, `docs/internals`, and the product's code apart from the rules above. No other mutant was run.

**Afterwards,** the mutant and its test were restored, each seed of the test of full disks got its old bound back, `transport` joined the tests on sockets, and the comments were mended.
