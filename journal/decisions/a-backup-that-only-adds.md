# A backup that only adds

## The problem

The backup was `mirror --delete`. It destroyed the only other copy of a file when it inferred that a user had deleted or replaced it. That cannot be decided: a cluster whose disks have all gone back looks like one to which the write was never sent.
Marks in the config, points, strangers, births and an age of 8 s each patched that one inference, and the README still listed eight bugs of it. It also repeated a wipe and exited 0.
And it was one process of 300 to 770 files a second, so 2 billion files would have come back in 30 to 77 days.

## The rule

A run only adds objects, under new names. Only `prune` removes any, and only by age. The cluster's history now only raises an alarm, so a wrong guess about it destroys nothing. [The vault](../../docs/internals/vault.md) has the layout and the rules.
`export --to` follows the same rule: it keeps the earlier file, and compares nothing.

## Sharing the work

By Zipf's law the largest of 40,000 buckets has 9% of the files.

| Option | Verdict |
|---|---|
| Whole buckets, by a hash of the name | Needs no agreement. No number of machines is over 11 times as fast as one. |
| Every bucket by its keys' hashes | Even. Each of N shards lists all 2 billion keys. |
| Ranges of keys | Lists nothing twice. The first run, which is the long one, has no lists to take the cuts from, and would have to list the large buckets before it began. |
| Cuts at keys chosen by their hash, with no plan | Wrong: two shards see different listings, and a gap opens when such a key is deleted. |
| **Buckets end to end by size, cut into N lengths, and by hash within a bucket on a cut** | Chosen. With 250 shards the shares differ by under 1% (`TestShardsCoverEveryBucketOnceAndEvenly`). |

Only the last was built. Its price is that each shard of a shared bucket lists all of it. At the measured 19 to 26 µs for each unchanged file, 180 million keys cost such a shard about an hour of one core, however many shards there are. Ranges would mend that for later runs.

The shards must agree on the sizes. Letting shard 0 plan would make the others wait for it, and they may be run one after another. So the first to start writes the plan. A conditional PUT usually settles a race. Where the vault ignores conditions, each receipt names its plan, and a shard whose plan has lost runs again.

## What the first design got wrong

It had a prune delete a snapshot's object, and a run check that its base was still there. Working through the interleavings showed four holes. Each now has a mutant that a race in `race_test.go` catches.

- A process that stalls before its last PUT writes the head after its run has been abandoned and swept. No check before that PUT helps. So a removal leaves a mark for good, and the mark beats a head.
- An operator abandons a run just as it finishes, while another prune removes its base as superseded. No snapshot is left. So abandoning closes the run first, and turns it into a snapshot if every receipt is there.
- A job that resumes cannot know that the earlier process is dead. Both may write a head, with a prune in between. So a prune keeps what any receipt names, and not only the head's.
- A prune lists the runs, another prune removes a base whose successor has just finished, and the first sees neither. So a prune lists the marks before and after.

I expected that stopping a run and a prune after each of their calls would catch every mutant. Two of sixteen survived. One needed a third stop: the run has to outlast the prune that it began inside. The other needed the prune to go on for more calls between two rivals.

## Smaller decisions

- **Resuming has no cursor.** A new process takes the earlier one's finished segments as one more base, and lists from the start. That costs a listing, and the snapshot is as fresh as the command that finished it.
- **A file that is under 4 s old is read again by the next run**, since its headers could change unseen. If its SHA-256 is the same, nothing is written. The same saves a second copy of everything after a restore, which changes every date.
- **Small files are not packed.** Packs would save most of the vault's calls, but a deleted file would stay until its whole pack had died, or prune would have to rewrite objects.
- **The export comes through S3**, for a `--read-all` key. The only other way was a `teams` credential, which can make a key that wipes the cluster. A team's key is refused, since its snapshot would silently lack the other buckets.
- **Snapshots are ordered by a count.** By their dates, one made under a slow clock would be pruned at once.
- **A break holds only the last snapshot before it.** Holding all earlier ones would need `--accept-loss` on each of 30 days.
- **A restore keeps no state, and writes nothing to the vault.** So after a bucket has ended its restore, a repeated restore names the files that users have deleted since, and fails. It writes none of them.
- **Damage does not heal by itself**, since runs reuse entries without reading their objects. `verify` finds it, and `create --again` mends it.

## What it cost

The vault holds everything that changed within `--keep`, and cannot be browsed. The backup is 3,200 lines and its commands 400, beside the 1,300 of the S3 client that it shares with the mirror.
The export's comparisons, about 230 lines, are gone, and so are [the mirror's guesses](moving-in-exactly.md). So there is more code than before: shards, pruning and verifying are all new.
The servers still answer the marks of 0.4.0's mirror, so that the old daily job stays as safe as it was during an upgrade. They can go with the next format.

It has run with MinIO, SeaweedFS, `rclone serve s3` and a second Baton as the vault. It has not run against AWS, on several machines, or with over 301 buckets.

## Details that the manual leaves out

These hold at format 7, and go with [operate/backup.md](../../docs/operate/backup.md).

One transfer copies all the versions of a key, and holds their list in memory.
