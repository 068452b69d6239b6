# Two fixes left deletes of lost files, and a rewind's guess

**Found by** a tester (a model), on real processes.

## Events for files that a salvage had lost

**How it showed.** The webhook was down while ten files were saved, their route moved, and its new owners were salvaged. All ten were then posted as deleted.

**Cause.** The former owners still had the saves' hints, and a hint of a key with no record passes for a forgotten delete. [The first fix](deletes-that-nobody-made.md) covered only listings.

**Fix.** A pass with such a delete asks for the mark of salvages again, after its reads. If the hint may be from before a salvage, the file is named in the log, and its bucket gets a `Baton:Resync`.

**Cost.** One listing in each such pass. A real delete whose record has been forgotten gets the same treatment, on any route, if it is from before the command learnt of the salvage, or is read before every route is resolved again.

**Tests.** `TestAForgottenDeleteFromBeforeASalvageIsNotPosted` and `TestAPassFromBeforeASalvageDoesNotEndIt`.

## A rewind at a standby of 0.5.0 (open)

**How it showed.** Under 0.5.0 a version came and went between two copies. After the upgrade and a switch, a rewind to its time took the version beneath, and exited 0. [An earlier fix](a-rewind-that-guessed.md) had changed the test's row to one that passed already, and taken the bug off the list. The row is back, in `TestARewindSeesAHoleThatAStandbyOfFormat5HasMissed`.

**Why it is open.** The standby's listing of such a key is that of any file which 0.5.0 copied, and a rewind is told neither when the upgrade was nor when the site was promoted. A refusal would so name every such file, for every time, for good. The source does know. A fix has to copy its tenures to keys that have not changed, in a comparison after the upgrade. That was not tried.

## A prune's advice

After a break, `prune` still said to finish the restore, which no longer lets it go on. It now names the break, at no cost. `TestAPruneAsksToFinishARestoreOnlyIfThatWouldHelp`.

## Regressions that stay

A tester (a model) found that the check for a salvage lists a key, which needs the controller. So while the control plane is down, one forgotten delete holds up all events. Nothing is lost, and the false deletes were worse, so the fix stays. Keeping such deletes in the state, and posting the rest, was not tried. `TestAForgottenDeleteHoldsUpNoOtherEventWithoutTheControlPlane` is expected to fail.

The same tester found that a new state, or one of 0.5.0, takes any old salvage for news, since the feed tells neither its time nor its routes. Forgotten deletes then get only a `Baton:Resync`: those from before the start, and later ones too while any route is behind. Going by the follower's own clock alone could post a lost file's delete, so that was turned down. The config should tell the salvage's time. `TestAnOldSalvageHidesNoLaterDelete` is expected to fail.
