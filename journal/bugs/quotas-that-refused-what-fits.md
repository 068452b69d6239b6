# Quotas refused writes that fit

**Found by** testers (models), with four scripts.

| How it showed | Cause | Fix |
|---|---|---|
| After three redeploys the last 2% of a quota got 503, for up to an hour. After 40 crashes of one server, the last 5%. | Each process stores a share under a name of its own. Shares counted until their records were forgotten, and nothing hurried the floor that this needs. | A share ends once the floors have passed it. A write that shares keep out has the routes renewed, even just before a planned move. |
| A server whose disk hung held up its writes for 8 s, or for good among three servers. | Its own owner was always in the quickest quorum, and took no commit. So every count was current, and too wide to decide. | After such a count, the write asks for one of every owner. |
| Beside owners of 0.4.0, a save of 6 MiB + 1 over 6 MiB never fitted in 10 MiB. | The key was read apart from the count, and so got no credit. | A key that reads the same before and after is part of the count. |

By reading: a process never lowered its stored share, so growing the cluster could lock room for as long as the old processes ran. It now lowers it once the floors have passed.

**Cost.** One early renewal for a bucket that fills soon after restarts. A write through a server with a hung disk takes one more count.

**Tests.** `quotashare_test.go` in the simulator, and the mutant `quota-waits-for-the-hourly-floor`.

## What did not work, and what is open

- The first fix for the hung disk widened only the next count. A write needs two, one before its hold and one with it, so it alternated for ever. The wish now stays with the write.
- One share for each server, taken over at each boot, is unsafe: the last process's records may still be on their way (`TestRestartsDoNotMultiplyAnAllowance`). Giving the new process no allowance until then is safe, but has every write take a hold after every redeploy. Not built.
- A floor needs all three owners, and a dead one may alone have a dead process's last writes. So beside a dead owner the shares stay: `TestRestartsLockNoPartOfAQuotaBesideADeadOwner` is expected to fail. A server that stops in good order could give its shares back, but that is one commit for each bucket that it has written to. Not built.
