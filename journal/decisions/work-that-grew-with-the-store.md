# Work that grew with what is stored

Timings are from a quiet AMD EPYC VM of 32 vCPUs, `4df9fbf4` against the changes, three runs of each in turns, unless they say otherwise.

## A folder behind delete markers

Owners hid runs of tombstones, but sent every marker, 2,000 in a round. A page ended after 128 rounds, so behind 262,000 markers it was empty, and pyarrow and s3fs said that the folder did not exist.

A listing of files now treats a marker as a tombstone. [The rule for hidden tombstones](listing-past-routes-and-tombstones.md#tombstones) asks only whether any owner has a file, so it needs no change, and neither does any message.
A store remembers two sets of gaps, since a listing of versions must not cross one that holds markers.

| | Before | After |
|---|---|---|
| The first page behind 262,000 markers | Empty, after 1.6 s (one run; two did not end their set-up in time) | The file, after 0.5 to 0.6 s |
| Entries sent behind 30,000, in the simulator | 60,002 each time | Under 1,000. The second listing takes one round. |

| When a page ends early | Why not, or why |
|---|---|
| After 128 rounds, as before | The first listing reads 8,192 rows in a round, so the wrong answer would come back at a million markers. |
| Never, if it is empty | With an owner down and no stand-in, every marker is sent each time. Past some millions no client would ever get on. |
| **After 20 s** | The tools that misread an empty page should have timed out by then, though that was not tried. Others get a token. The first ListObjects ends too, once it has a key. |

**Still open:** with an owner down and no stand-in, a listing sends every tombstone and marker. Two silent owners prove nothing, unless each knows how far the other has merged its log.

## Expiry

A server deleted eight keys at a time, waited for the slowest after each run of 128 names, and then rested for as long. Buckets went one after another. So the rate was set by the time of a sync.
Now one task starts up to 128 writes, across runs and buckets, and the pacer charges each a fixed cost. That gives a smooth rate with a floor, which rises where cores are idle.

Three servers of two cores on tmpfs expire 60,000 empty files, beside 22% PUTs and 78% GETs to other buckets:

| | Before (six runs) | At a cost of 200 µs | At 125 µs, as built |
|---|---|---|---|
| Expired a second, at 30% load | 2,260 to 2,500 | 1,150 to 1,340 | 1,440 to 1,450 |
| The p99 meanwhile, ms; 2 to 3 when calm | 9 to 11 | 7 | 7 to 9 |
| Expired a second, at 70% load | 1,830 to 2,170 | 1,040 to 1,060 | 1,400 to 1,420 |
| The p99 meanwhile, ms; 7 to 52 when calm | 14 to 128 | 8 to 11 | 12 to 15 |

**So where syncs cost nothing, the old code was faster,** and did more harm. With syncs of 10 ms and 1,000 saves a second, it expired 190 to 195 a second, and the new one 994 to 1,010.

- **A first cost of 200 µs** left no margin at 70% load, over 930 to 1,100 saves a second. Other chores share the allowance, so a server gets under three quarters of the nominal rate.
- **A floor that grows with the cores** was not built. A day's files fall due at midnight, and a large server would then give a quarter of its cores for hours, to work that has all day.
- **The metric is how long the oldest file has been due.** The length of a pass would be simpler, but every redeploy would reset it, and it would not show deletes that fail.

An expiry costs 0.75 to 1 ms of CPU in all, which is more than an empty file's save. So where saves alone fill the cores, expiry cannot keep up without taking from them, and the alert says so.

## A range across two parts

It listed 1,024 parts. It now asks for those in the range, an eighth more and two. In a file of 250 parts, such a read took 4.0 to 4.6 ms of CPU, and now 1.3 to 1.5. One inside a part takes 1.2 to 1.3.

## A long absence

A reader that had outlasted the log was already shown only what had changed, but its sources read every row to find that. An hour at Lanternly's rate is 4.5 million changes on a server, among 100 million rows.

| Option | Verdict |
|---|---|
| Remember each bucket's last change, and skip the quiet ones | One change in a large bucket would still cost all its rows. |
| Have the index skip blocks by their newest change | A skipped block can hold the deletion of a row in another. |
| **Keep the log for as much longer as the oldest floor is overdue** | Chosen. No floor rises without the absent owner. |

The log still keeps no more changes than there are files. Past that, reading the rows costs less than reading what was missed, so the work is bounded by the changes either way.
It is not kept longer on a disk that is short of room, or against `erase-within`. This was checked by counts in the simulator, and not timed.

On three servers of one core each, on a busy machine, in two runs with 400,000 and 300,000 records:

| | |
|---|---|
| Idle cores through a renewal; 0.017 at 50,000 records | 0.022; 0.048 |
| An emptied server gains, a second, when idle | 32,500; 32,700 |
| The same at 70% load | 30,100; 20,000. In the second, other work had overloaded the cores beforehand, and 29% of calls failed. |
| Catching up after more changes than the log keeps | 7 s; 6 s. In the first, beside a compiler, 5% of calls failed. |

**A refill under load misses its goal** of 100 million records in an hour, or 27,800 a second. On the quiet VM, with two cores a server and 200,000 records, six runs gave 18,000 to 26,300, counting the boot.
No change here touches that path, though the three runs with these changes were the slower: 18,100 to 18,600. Other measurements shared the VM, and in five runs the load was queueing before the server came back. Up to 10% of calls then failed.

## A redeploy of sixty servers

    baton-lab large run ./baton --servers 60 --buckets 6000 --files 200 --originals 4000 --size 80000 --pieces 0.01 --rate 30 --sized-for 30 --span 2s --limit 12m --steps redeploy

All sixty shared **four cores** of a busy machine, with 60,000 records each and a `--stop-notice` of 1 s. So the times are upper bounds, and the waits of calls mean nothing.
It took 161 s in 11 batches, nine of them of six servers. No call failed, and no server gained 1,000 records between two readings. Two runs with 2,400 routes took 120 and 222 s, with no failed call.

| It waited for | Seconds | What that grows with |
|---|---|---|
| Servers to stop and boot | 82 | The command. [A boot](../runs/a-fleet-of-real-size.md) takes 0.6 s among 30 million records. |
| Routes to be lent out | 39 | Routes, on each server that applies the change |
| Requests to stop consulting the batch; hand-backs | 12; 14 | Routes, and the writes of the loan |
| A server that counted as down | 10 | The lack of CPU, probably |
| The proof that two others hold everything | 4 | Recent writes |

**Wrong guess:** that in a full fleet any three servers would share a coded group, and batches would shrink to two. On the real controller in fake time, with 598 wide groups and disks 73% full, there are 11 batches with 5+4 and 17 with 6+3.
With restarts of 6 s those take 80 and 109 s. So ten minutes leave 35 s or more for each batch.

One thing did grow with the store. The search for hidden versions (rule V16) read all of a bucket's rows again at each loan and hand-back of a fellow owner. It now ignores those. That was found by reading, and its gain was not measured.

**What still reads every row after a restart,** on the allowance for chores: that search, the schedule of a bucket with lifecycle rules, and the counts of a split bucket.
**Not run:** 40,000 routes, separate machines, or 70% load.

## The rate of a move's copy

It is unchanged, and the goal of 100,000 records a second is still missed. A new profile was as flat as [the last](moving-millions-of-records.md#what-is-in-the-way): the sources' scans 22%, the applier 19%, and the readers' look-ups and collecting 23%.
