# A lone damaged write stopped its route

**Found by** seed 4234 of `TestSeeds` at `1e6bc419`, once other changes had shifted the seeds. By reading, 0.4.0 has the same code.

**Cause.** A small write reaches one owner, and its body rots there. The other two lose power, so each must pull every other owner before it serves (rule 8).
The pull fails for want of that body. `Displace` would commit the older value above it, but needs two owners that serve. Each waits for the other.

| Option | Why not |
|---|---|
| Let the pull take the record without its body | A quorum would then show it, and mark the file as lost, though the acknowledged value is whole |
| Let an owner serve before it has pulled | Its disk is in doubt |
| Fence the other owners, and ask whether they lack the record | Our first plan. It shows that the record was never acknowledged, but forgets the value that the record replaced on its owner. That value may be on only one other. |

## The rule

**A pull may pass over a source's entry that has no body, once it has read every other owner of its windows, and none of those has lost its disk** (`handover/passover.go`).
Whatever was acknowledged or promised is on two owners, so one of the others has shown it. This needs no new message, and compares no ballots.

The route's cursor stays before the entry. So repair meets the record again, and the window completes only once the record has been displaced, or its body has been read after all.

Four scripts in `sim/lostbody_test.go` each catch the mutant of one clause.

## What still waits

- If an owner has lost its disk, the record may have been acknowledged. That owner's pull waits, and the other two serve the route's other keys. To serve those keys itself it would have to abstain on one key, durably, in queries, listings, sweeps and later pulls. An owner now counts for a whole route or not at all, and any one of those paths that missed the exception would let an older value win. That was not built for a case of two faults.
- If two owners each have a damaged record, a third that pulls has read neither to its end, and waits. Those two serve, unless they must pull too.

A disk that has gone back unseen, beside rot in the only other copy of a write, is two faults. The older value then wins.
