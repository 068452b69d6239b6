# A redeploy rolled out a program that died, and trusted any restart

**Found by** a tester (a model), and a model's review.

**How it showed.** Every server died 6 s after each start, its supervisor started it again, and the redeploy exited 0. A resumed redeploy took a server's boot for the success of a command that had failed.

**Cause.** The redeploy waited while a restarted server was down, and remembered no death. Nothing kept the exit status of a command whose redeploy had been killed.

**Fix.** The command keeps the boot that ended each turn, and fails at a later one. Six servers can all be restarted within seconds, so the first batch must also stay up for 10 s. A command that succeeds leaves a receipt, and a resumed redeploy repeats any that has none.

**Cost.** Each redeploy takes 10 s longer. One that resumes on another machine restarts a batch twice.

**Test.** `TestAProgramThatSoonDiesReachesNoSecondBatch`, `TestAResumedRedeployRepeatsACommandThatMayHaveFailed`, `TestOnlyACommandThatSucceedsLeavesAReceipt`.
