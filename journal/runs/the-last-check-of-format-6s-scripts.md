# The last check, on 221e0e35: scripts, old data, the upgrade and the README

A model that wrote none of the code ran these checks on a fresh clone, and changed no product code.
They had 20 cores of a machine with 32. Other work ran on the same cores, partly at idle priority, and the load average was between 66 and 216. So the times say little.

**Two checks failed:** the README's test command, and one of the 291 scripts. No check showed lost data or a wrong answer.

| Check | Result |
|---|---|
| The 291 scripts of the known bugs | 290 pass. **`stress/02` fails** |
| The eight `upgrade` scripts, aimed at 12b2ab5b | Seven pass. `upgrade/02` gives no result, and passes once adapted |
| Data of formats 1 to 5, and upgrades | 15 tests pass, and none is skipped |
| Two sites of 12b2ab5b upgrade while they serve | Passes, in one run |
| `go run ./cmd/baton demo` | Passes |
| `go test -count=1 -timeout 30m ./...` | **Fails**, in one test |
| The README's "Use it" | Passes |
| A second reading of the changed tests | One deadline is looser. Three other changes are noted below |

## The README

The commands ran as typed, with no network but loopback and the modules cached. The first two began together.

The test command exited 1 after 7 min 24 s. 80 packages passed. In the package `test`, `TestNoHeaderHidesAStatement` failed, and it failed again when run alone.
It is a check of style, and names two lines: `internal/server/coord/exposed.go:68`, from 519656e7, and `test/logreader_test.go:48`, from 08767719. No other test failed.

The demo took 89 s. No call failed, nine writes had an unknown outcome, and the longest time without an answer was 252 ms. Its checker passed 168,482 operations and 5,251 listings.

Every command of "Use it" exited 0. The file read back the same after the move.

## The scripts

They ran once, 14 at a time, in 14 minutes. `leads/20` and `stress/02` ran apart. The checks of old data and of the upgrade ran beside them.

| Group | Scripts | Pass | Adapted | Fail | No result |
|---|---|---|---|---|---|
| A | 52 | 52 | 0 | 0 | 0 |
| B | 62 | 62 | 0 | 0 | 0 |
| C | 29 | 29 | 0 | 0 | 0 |
| D | 34 | 33 | 0 | 1 | 0 |
| Earlier releases | 114 | 114 | 0 | 0 | 0 |
| All | 291 | 290 | 0 | 1 | 0 |

**`stress/02` counts as failing.** Of its 100 parallel DeleteObjects, 28 had not succeeded after 60 s. Its attempts got 63 answers of 503, "too many DeleteObjects under way", and 25 got no answer in time. None got the "held up" of the original bug.
The script keeps to four cores, which other scripts could use too. It then ran three times with the rest of this check kept off those cores, and passed in 39, 40 and 36 s, with 4, 4 and 3 refusals. So the likely cause is a lack of CPU. That is not proven.

`restore/07` and `outside/09` ran in the forms that an earlier review found weaker than their originals. This check did not make them stricter.

### Aimed at 12b2ab5b

Only `upgrade/02`, `06`, `07` and `08` start the older program. The other four ran again, and passed.

| Script | Unchanged | Adapted |
|---|---|---|
| `upgrade/02` | No result: its set-up waits for format 4 | Passes, waiting for format 5. That format holds the rule, so the old trigger is absent |
| `upgrade/06`, `07` | Pass | |
| `upgrade/08` | Passes, though it waits for format 4 | Passes too, waiting for format 5 |

Each adaptation changes only the numbers of formats in one line. Nobody else has checked them.

## Old data

    go test -v -count=1 -tags faults ./test -clusters 2 -run "Specimens|Upgrade|Format1|LastRelease|TwoReleases"

`TestSpecimensStillOpen` passes for each of the five formats. The specimens of formats 2 to 5 carry their format's marker, and that of format 1 has the older layout. Those of formats 1 to 4 have not changed since 12b2ab5b.
Each has 46 files of 13 MB together. The test reads every file through every server, and compares its SHA-256, size and headers with those recorded when it was written. It also compares listings, usage, keys, quotas, CORS rules and open uploads. Formats 3 to 5 have coded files.
The other tests include the migration from format 1, upgrades after a stop from formats 2 and 3, and rolling upgrades from formats 4 and 5 in three orders each.

There are three gaps.

- The specimen of format 5 has no versions or tags, and is not encrypted. The next section covers versions and tags.
- `TestAVaultThatTheLastReleaseHasWrittenRestores` and `TestNoProgramOfTheLastReleaseWidensAKey` start 0.4.0, despite their names. The next section covers a vault of 0.5.0.
- `TestSpecimensStillOpen` would pass if a specimen were missing, since it asks only for one.

## The upgrade from 12b2ab5b

An earlier tester's script upgraded a primary, a standby, two workers and a gateway. Six writers used a plain, a versioned and a suspended bucket, with tags.
4,893 calls succeeded, 5 were refused, 39 found no listener, and none ended in doubt. The slowest took 0.3 s. All six snapshots were complete, and verified.

| Compared with the record of calls | Versions and markers | Keys | Keys wrong |
|---|---|---|---|
| The primary | 1,030 | 674 | 0 |
| The standby, after a switch | 1,030 | 674 | 0 |
| A restore of the first snapshot of 12b2ab5b | 299 | 199 | 0 |
| A restore of the last snapshot, after a prune | 955 | 674 | 0 |

A restore leaves out some markers, as the manual says. The script's modes that sabotage the data were not run.

## The changed tests

The reading covers 04780af3..221e0e35: every change to an existing test or to `internal/check`, but not every new test. `.ci` has not changed. No test or mutant has gone, and no skip has been added.
Eight tests of open bugs have moved to other files, and now demand the right behaviour. The simulator's comparison of two sites is stricter, since it no longer leaves out tags in doubt.

| Test | Change | Judgement |
|---|---|---|
| `TestAnAbandonedLongCopyUndoesNoSaveBelowASwapThatLost` (d1ae99f7) | The paused save may end within a minute of fake time, where it had to end within about 300 ms. | Looser in time. It must still succeed, and not be undone. Its comment says that a second is needed. |
| `TestWhatIsCertainOfVersionsFromBeforeFormatSix` (41cdb86b) | A history that a rule may have pruned must now count as uncertain, where it had to count as certain. | As exact as before, but it asks less of `rewind`, which names such a key and leaves it. The manual and journal say so. |
| `TestABackupDuringARestoreKeepsWhatHasYetToCome` (5d47429c) | The restore's mark now names its snapshot. | The same checks, on a narrower scene. |
| `TestEveryBackupFailsWhileItLacksWhatHasYetToBeRestored` | It has other scenes, and no longer the one with an empty vault. | That scene was run once, and passes. |

[Two small changes](the-last-check-of-format-6.md#what-changed-afterwards) followed this check. One mends the failed test.
