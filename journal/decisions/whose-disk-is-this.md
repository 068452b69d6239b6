# Whose disk is this?

Release 0.2.0 took any first directory under any name, and any further one that had the right name in a file with no checksum. A server that is new to its cluster
is a member of no group, so it dropped every piece that it found. These tests on real processes failed on `2b4720e`:

| Test | On 0.2.0 |
|---|---|
| `TestServersStartedUnderOtherNamesChangeNothing` | After 3 s under other names, the first GET got 503. |
| `TestAnotherClustersDisksAreRefused` | The other cluster's pieces, its whole first directory and its control member's were all opened and written to. |
| `TestADamagedLabelStopsNothingAndIsWrittenAgain` | The server exited, taking its disk for that of a server `q1`. |
| `TestAReplacedProcessThatWakesAnswersNothing` | A second process took the name at once, and the old one went on acknowledging writes. |
| `TestSalvageUsesServersThatWereAllRestoredFromBackups` | 404; see [restored from backups](restored-from-backups.md). |

## What names a cluster

The id has to outlive the secret and the control members, and to work while the cluster still writes format 2. These were weighed on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| A digest of the secret, as the control members use | It dies with the secret, and two clusters set up from the same scripts may share one. |
| A random id in the config, at once | A program of format 2 drops it from its snapshots, and the next controller would draw another. |
| The digest, pinned in the config when the format rises | One id for good. But if the secret changed before the rise, the pinned id would match no label, and every server would refuse to start. |
| **A random id from format 3 on, with the digest standing in until then** | Labels are written twice in an upgraded cluster. No change of the secret can lock a server out of its first directory, because that holds a config whose hashes prove it. |

The id also says whether the cluster is older than it. A cluster that began at format 3 can then refuse every directory of format 2.

## When to check

Opening a store writes to it, and the piece store joins a group's parts from different disks. So the check should come first. But a control plane that is starting needs the
config on the servers' disks, so a server cannot wait for the controller before it opens them. It asks once, for 300 ms, and otherwise lets its disks vouch for each other.
The boot checks again. That leaves one case in which a stranger's disk is opened before it is refused: no controller answers, and no directory of the server's own has a label.

Labels are in `store/` and in `pieces/`, and not beside them, since either folder can be a mount or be copied alone. They are written in place, because the simulator's disks have no rename.
Two copies of one line mend a flipped bit. With both damaged, the folder is treated like one from an earlier release. Leaving it out as a failed disk would stop a server that has only one.

The names of format 2 have no checksum, and `s1` is one bit away from `s3` as well as from `r1`. A name that is one bit off is taken for damage only if the stored config has no such server.
That is why the records open before the pieces are checked for the second time.

## A process that was replaced

The owner already refused requests once its config showed a later boot. The holder did not, and a local call skips the network, so the old process counted its own disk under the new epoch.
One check around every answer replaces any need for each part to have its own. It runs before the answer and again after it, since a request may wait for the very config that deposes the process.

I had guessed that the second check was the one that stops a process from counting itself. Its mutant survived that script: a writer's own epoch is never ahead of its own config, so the first check does that.
The second matters only for a request from another server. Worse, the script passed with both checks gone, because its filter on the network also dropped the one other holder's answers. Only the mutant showed that.

## What is left

A disk of pieces from format 2 records a name, group numbers and eras, and nothing else. In an upgraded cluster, one from another cluster's server of the same name is noticed only if its groups or eras are ahead of the config.
Asking the records whether they name its blobs would prove a disk to be ours, but never to be a stranger's: an old disk of our own may hold only garbage.

The simulator's new faults reshuffled its seeds, and one then found an older gap. A server took no note of the log position in an answer about the time, so a rollback that it could have witnessed passed the disk check.
