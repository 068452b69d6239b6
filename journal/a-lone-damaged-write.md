# A lone damaged write stops its route (open)

**Found by** seed 4234 of `TestSeeds` at `1e6bc419`, once other changes had shifted the seeds. By reading, 0.4.0 has the same code.

**Cause.** A small write reaches one owner, and its body rots there. The other two lose power, so each must pull every other owner before it serves (rule 8).
The pull fails for want of that body. `Displace` would commit the older value above it, but needs two owners that serve. Each waits for the other.

| Option | Why not, or not yet |
|---|---|
| Let the pull take the record without its body | A quorum would then show it, and mark the file as lost, though the acknowledged value is whole |
| Let an owner serve before it has pulled | Its disk is in doubt |
| Let the pull pass over the record | It is safe only once every other owner of its window is fenced and lacks it, and the floor must wait until it has been displaced. That is a new rule, and is not built. |

**Test.** `TestALoneDamagedWriteHoldsUpNoOwnersThatRestart` is expected to fail. With two kills in place of the power cuts, the route serves.
