# A boot that died unheard

**Problem.** Seed 392 of `TestDisks`, one of 15,000, had routes refuse for over 15 s beside one paused server. `status` offered `baton resume` for a second server, whose machine had never crashed.

That server's process was killed while its registration was on its way. The controller registered it all the same. A process noted its run in the machine's tip only once it had heard of its boot, so the next process found a tip older than the last boot, and declared its disk in doubt.

| Option | Verdict |
|---|---|
| Teach the simulator to expect this doubt, as it does after a power cut | It would pass the seed, and leave two quick restarts counting as a fault. |
| Trust a tip that is older than the last boot | Unsafe. That boot may have served from another machine, with this disk. |
| A process that has the proof notes its run before it registers (chosen) | An interim owner already does that, and this is one that has answered nothing. |

The seed passes with the same faults at the same instants. `TestABootThatDiesUnheardLeavesNoDoubt` scripts the case, and has a mutant.

**Cost.** A disk that goes back to just before such a start now counts as lost, though it had shown nothing since.

## A panic that hung

The same run had a mutant that never ended. Its broken invariant panicked in the piece store's allocator with the volume's lock held, and a deferred call then waited for that lock. A real server would have hung its disk and printed nothing. That path now unlocks as it panics. Other paths were not searched.
