# Sweeping a disk that comes back, and a simpler release

This follows [the first design](releasing-and-sweeping.md). Figures are from a 32-vCPU AMD EPYC VM whose load average, from other work, was between 130 and 520. Each is one run, with the data in tmpfs.

## A disk that missed its drops
A release ends when every member has answered. If a member's disk is later restored from a backup, or comes back after it failed, its dead pieces lie behind the first pass's cursor, and no note names them.
Only the slow pass found them, at 100 a second, and `status` said nothing. That pass also began again with the first group at each start.

| Option | |
|---|---|
| Sweep everything at every start | Hours of reads after each redeploy, for 100 million pieces. |
| Wait for repair to copy the dead pieces to the others, where they arrive anew | It copies nothing that arrived before its cursor, or that was dropped lately. |
| **Let the cursor remember what the group held** | Chosen. The others were only argued. |

The cursor lives with the records, and has the group's last arrival and its count of pieces. It is thrown away if the group is absent for a moment, if its arrivals no longer reach that far, or if it has more pieces with no new arrival.
When the records are restored too, cursor and pieces agree, so it also has the config's mark of the server's last lost disk.
It is saved twice a second while it changes. A backup that misses only the drops of that last half second is left to the slow pass.

Both passes now go in order of arrival, through one function. The slow one takes the group that it finished longest ago, which is stored, so a restart loses one page.

## Keeping needs no mark
The first pass put rule B5's test to every piece. Owners refuse that until their floor is some minutes old, and a refused piece became a note. But only dropping needs the mark.
A piece is now first looked up by an ordinary query, and is live if a confirmed record names it. That also works with an owner down. With only suspects left to test, the table of routes that had lately refused could go.

The pass also drew on repair's allowance, which let it rest up to 2 s for each page. Its work grows with the writes, so resting only put it off. It now has a cap of its own, 5,000 pieces a second, and reads eight keys at once.

    baton up --servers 3 --set grace=2s --set renew-every=10s
    baton bench --buckets 50 --zipf 0 --size 17KB --rate 1500 --puts 1 --deletes 0 --heads 0 --lists 0 --new-keys 1 --duration 70s

| | New pieces a second on one server | `baton_sweep_lag_seconds`, highest sample | Notes |
|---|---|---|---|
| As above | 1,500 | 4.1 | 0 of 74,585 |
| Four servers for 90 s, and one is drained from the 30th second | 1,890 in the last 30 s, when the sweep did 2,030 | 15 | 1,136 of 100,021 |

The second row's notes were not examined. Disks that must seek for each key were not tried.

## Every owner releases
One owner used to be in charge of each note, and told the other two, who took over after 3 s. That took a set of recent releases, a message, and a third cursor. With the same command and `--new-keys 0 --rate 1250`, 20 s of one server's profile:

| | Releasing, and answering its questions | The piece store's committer | All |
|---|---|---|---|
| One owner acts (3784797) | 0.28 s, 1.8% | 1.49 s, 9.5% | 15.7 s |
| All three act | 0.51 s, 2.7% | 2.36 s, 12.7% | 18.7 s |

The totals differ by more than the two parts explain, and the machine's load was changing. By the shares, the repeats cost 1 to 4% of the CPU when every request overwrites the smallest blob. That would be about 1% of the main job's.
For that price no owner relies on another, and a dead owner delays nothing. If the percent is wanted back, the cheapest part to save is the committer's look-up of pieces that have just been dropped.

## What was found on the way
- **A floor that was never old enough.** A random seed ended with dead blobs that every sweep left undecided. When windows complete late, a floor is the open window only for the half period by which the next is fixed ahead.
  A mark needed a floor of just that age. It now needs a quarter. If a sync takes longer than the rest, the sweep still starves, and its notes make erasing late.
- **A mutant was caught by luck.** `release-by-version` began to survive when unrelated changes drew another blob id, and so put another owner in charge. With no owner in charge it is caught again.
- **A test that could not fail.** The first test of the slow pass counted the questions in packets from the restarted server. Its answers to others are such packets too.

## Saying that it is late
The record store and the floors already reported lateness. The walk over uploads, the forgetting of tombstones, the first pass and the piece store's eraser did not. The first three are now late once they lag by a quarter of `erase-within`.
The limits of all steps add up to more than the whole, so several near misses can pass unreported. Limits that add up exactly would leave a floor 3 s under `erase-within=16s`, where it is renewed every 2 s.
