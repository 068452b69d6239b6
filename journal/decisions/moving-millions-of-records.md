# Moving millions of records

[The main job among millions of records](../runs/a-fleet-of-real-size.md) found that moves were refused for room that was there, copied about 10,000 records a second, and held up all other repair.

## What changed

| Problem | Choice | What it gains by itself |
|---|---|---|
| A record counted as 256 bytes, and takes 139 | A server with 262,144 records or more divides its index's size among them, up to the old 256. A smaller constant would be wrong for long names, and for the sums that are stored. | Not run on a full disk. The routes' sizes now add up to no more than the disk has in use. |
| Each source had one task, and pulls came first, so a long pull starved the repair of every other route | A route that is being read whole, or that brings a full batch, goes to a second task for that source. That one collects 512 keys at a time. | The lent routes [below](#a-server-fails-during-a-move) |
| `GetSorted` sought each present key in every level | It tries the next row first. A transaction does not, since it could cross many deleted rows under the applier's lock. | From 39% of an idle copy's profile to 15% |
| Former owners looked up and deleted each row | They read a page of 256 rows once, and delete neighbours as one range. The rows are still read, for the bodies, notes and counts that hang on them. | In the 5 s after a move, 0.45 cores a server before and 0.05 after, in one run each |
| A copy pushed requests' rows out of the row cache | A write replaces only its own key's row there | Not measured |
| A reader that outlasted the log was sent every key, and looked each up | Each row has the place of its last change. So the source sends those after the reader's cursor. | In the simulator, 4 keys of 121 |
| The bottom level's Bloom filters were never read | They are while the index is 1 to 25 times its cache, and the caches grow with memory beyond 8 GiB. Outside that range a filter saves nothing, or is itself read from the disk. | Among 3 million rows and 32 MiB, an absent key takes 3 to 5 µs and 0.01 blocks, against 15 µs and one. A present one takes 15 to 17 µs either way. |
| A swamped route moved by halves | One change of the config splits it all the way and plans every move, so no later reading can call a move off, as it could in [the earlier try](splitting-by-strain.md). | In fake time, the largest share after the first step is an eighth, and was half. Not run under real load. |

**Hashes of ranges were not built.** Computed on demand, they make both ends read every row. Kept up to date, they cost every write, and owners that forget tombstones at different times would differ for no reason.
The places in the rows need no new state and no work by the reader. The source still reads each row of the route once, on the allowance for chores, so that part grows with what is stored.

## Measurements

### A move under load

A quiet AMD EPYC VM of 32 vCPUs, `2d3c90d5` against all of the above, three runs of each in turns. Each server has 4.8 million records, and 600,000 to gain.

    baton-lab large run ./baton --buckets 192 --originals 600 --files 50000 --pieces 0.01 --rate 2020 --sized-for 2020 --span 6s --lead 3s --limit 14s --steps calm,move

| | Before | After |
|---|---|---|
| Records that a server gains in a second | 24,600; 23,500; 22,600 | 33,600; 30,700; 36,700 |
| Its cores beyond calm, over that rate | 77, 79 and 81 µs a record | 53, 58 and 49 |
| Routes of 24 that are unsettled after 14 s | 14; 13; 13 | 3; 6; 1 |
| The p99.9 when calm, ms | 40; 27; 31 | 32; 34; 30 |
| The p99.9 in the move | 47; 142; 69 | 54; 140; 61 |

No call failed. The calm load took a fifth of the cores, so this is not 70% of capacity.

### A server fails during a move

The same fleet on three cores of a busy machine, which the move alone fills, with `--rate 50 --span 15s --limit 30s --steps main`. There were two runs of each, and the loans were counted in the second.

| | Before | After |
|---|---|---|
| Routes of the victim's 96 or 97 that are still lent, about 25 s after its restart | 40 | 9 |
| Routes that are unsettled then | 79; 50 | 14; 11 |
| Servers that are shown as catching up | All six | The victim |
| Records gained a second | 7,400; 6,100 | 9,000; 9,400 |
| The p99.9, ms | 389; 480 | **694; 705** |

**Where the cores are full, the faster copy costs the clients more.** A pull is paced only by the time that it spends comparing, which is now less. The cause of the longer waits was not isolated.

## What is in the way

The goals are 100,000 records a second, and a p99.9 within 1.5 times calm. **Both were missed.**

- At 53 µs a record, that rate takes five cores of each server. The profile is now flat: the applier has 18%, flushes and compaction 16%, comparing 11%, and the sources' scans 12%.
- Five servers show each key to a new owner: three old owners, and two fellows. That is about a quarter of the cost.
- Most of the rest is that each record goes through the journal, the change log and a memtable. Only shipping whole tables would avoid that, and fellows would then need another way to learn of them.
- The pacer was left alone, for lack of a run at 70% that could rank the alternatives. It should charge a pull for all its work, at both ends.

The run among 30 million records in which 515 calls failed was not repeated, and its cause is not known. The deleting by former owners, which was the suspect, is now much cheaper.
