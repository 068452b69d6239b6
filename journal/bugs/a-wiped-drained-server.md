# K5: a drained server took files again once it was wiped

**Found by** a tester (a model).

**How it showed.** Three drained servers were wiped and started, as a reimage does, and then destroyed. They had taken new files.

**Cause.** A drained name that booted with an empty disk was taken for a new machine.

**Fix.** Only `drain --undo` or `cancel` ends a drain.

**Cost.** A machine that takes over a drained or salvaged name needs that one command.

**Test.** `TestADrainedServerTakesNothingUntilAnOperatorSaysSo`.
