# Tests that were changed after they had failed

A reviewer (a model) who had not made them read the changes to existing tests since 8f5c5fc, and those to CI.

| Change | Why | Verdict |
|---|---|---|
| CI runs its real-time steps alone, and 10 clusters at once in place of 16 | Both soaks, the secret's rotation, five old-disk cases of the matrix, the memory limit and a disk test missed their time limits in one run. The disk was nearly full, and the simulator ran beside them. | No check, limit or workload of a test changed. That they were starved is an inference. |
| The simulator takes a server that a redeploy has cleared for gone, when it counts shards | Coding is now drawn in every suite, and the check of copies already did so | It fits the model. |
| The simulator waited for a storm's last requests before it checked quotas | Not recorded | Removed |
| Every simulated write of over 1 MiB watched its key | Copies do, but PUTs only above 8 MiB | Half of them do now. |
| Three tests of salvage and of the sweep were lost when new files took their files' names | A slip | Restored |
| A long copy's refusal beside a conditional write had become the expected result | It [cannot be avoided](../bugs/long-writes-taken-for-late.md) | It is an expected failure again. |
| `TestSlowDownIsNotAnsweredWithMoreLoad` answered probes with 503 too, so a slow attempt rightly changed servers | An overloaded server is still ready | Its stub now answers probes. |
| Four tests of the control plane made a call once, and one panicked when the race build stalled for longer than a connection may be silent | A server calls again | They repeat a call that has timed out, and no other, and judge the first reply as before. |
| `TestSlowUploadsAreNotHedged` failed CI once. On a starved machine a probe was late, so the client rightly left its server. | The test needs prompt probes | It runs in fake time, with the same pauses and check. Three faults put into the client each fail it. |
| CI runs the race tests of `ledger`, `rpc`, `s3` and `routing` after the other packages' | They take a slow peer for dead, and failed while the processors were oversubscribed | No test, limit or workload changed. |
| `TestTheSendingOfAPartThatEndsLastCounts` expected 200 for an attempt that would never count | That was [the bug](../bugs/the-part-that-ends-last.md) | It expects a refusal. |
| `TestABackupThatHasLostItsStateKeepsWhatTheClusterMayHaveLost` hides the history's headers | With them, a run with no state now keeps every file | Weaker by itself, so `TestABackupWithNoStateCopiesAFileThatIsClearlyNewer` was added. |
| `TestAMirrorCopiesEveryKeyExactlyAndNoticesEveryChange` expected a copy that was overwritten in the vault to be mended unasked | That cannot be told from [a lost version](../bugs/a-state-that-went-back-too.md) | It expects the copy to be named and kept, and then mended by `--accept-loss`. |
| `TestABackupWithNoStateTrustsNoDateThatAnUploaderMayHaveSet` hides that its vault is Baton | A Baton vault's dates [are now trusted](../bugs/a-newer-file-with-an-mtime.md) | Its checks are unchanged. |
| `TestHAProxyBreaksOffAWriteIfItsServerFreezes` allowed 20 s, not 5, once its bug was fixed | It takes 4 s | The small write has its 5 s back. |
| `TestOwnersThatOnlyOneProcessMissesAreWaitedFor` cuts its coordinator off for 2.2 s, not 8. `TestClientsLearnTheOutcomeOfAStuckCopy` and `TestTheLogNamesTheServersThatHeldARequestUp` expect 503. | A server now [refuses after 3 s](a-server-steps-aside.md) | Looser, on purpose. A new test holds the refusal. |
| Three of the holder's tests use batches of one piece | They count pieces in order | [Undone](a-member-that-is-of-little-use.md): they have the product's pages and batches. |
| `TestCodingKeepsUpWhileEverySyncIsSlow` allows 4 s and 16 syncs, not 2 s and 10, and has lighter writes beside it | It was new, and failed on 16 of 24 other seeds | [Undone](a-member-that-is-of-little-use.md), after two fixes |
| `TestTheMachinesTroublesAreNeverDamage` spares the sync of a manifest's name | Pebble panics if any step of a new manifest fails | It fails every call that it failed before. |
| The mutants `destroy-early`, `coding-finish-before-rebuilding` and `only-the-coder-drops` break more than they did | A second guard hid the first, and the holder was rewritten | They are easier to catch. |
| The bounds of `TestTheAllocationsOfEachCall` for 4 KiB rose by 19 to 27% in bytes, and a PUT's by 11% in objects | [Encryption](encryption-at-rest.md) copies each body | Looser, and needed: a PUT took 76 and 77 KB in two runs, against the old bound of 75. |
| `TestDirectoriesOutliveTheSecretAndTheControlMembers` starts plain | An encrypted directory must not outlive its secret | As strict. `test/wrongsecret_test.go` has the encrypted side. |
| The mutant `split-forgets-the-fence` names a test of the owner, not the seeds | One seed in 15,000 caught it | The rule is held more surely. Nothing shows any longer that the seeds can reach it. |
| `Pause` waits until the process has stopped, and two tests have lost their sleeps | [A pause that had not begun](failures-by-chance.md#a-pause-that-had-not-begun) | As strict |

The same reading found no bug in the null version's mark, `cmd/baton/unjoined.go`, `inheritProof`, `lockIf` and `sys/blocking`. No test has a store with entries and no value for `holdsNothing`, or a panic under `lockIf`.
