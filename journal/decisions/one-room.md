# Several disks as one room

In 0.2.0 a group stayed for good on the disk that had most room when its first piece came. With a 600 MiB disk added beside a nearly full one of 200 MiB,
119 of 200 PUTs got 507, as reported against that release. A replaced disk stayed empty, and no disk could be retired. A disk that came back after a failure was
merged piece by piece before the server booted.

## Options

Only the last was built. The others were set aside on paper.

| Option | For | Against |
|---|---|---|
| Put each piece on whichever disk has room | No moves are needed for room. | One lost disk touches every group of the server. Every lookup asks every index, or needs a shared one. Retiring a disk still needs a mover. |
| Copy a whole group, and then switch | A group is always on one disk. | A write to a full disk waits for the copy or fails. It needs room for two copies, and a group can never be larger than one disk. |
| Let the controller move slots off a full disk | Nothing new in the store. | A cluster of three has nowhere to move them, and the bytes cross the network to reach the disk next door. |
| **A group is an ordered list of parts, and the last takes the writes** | A full disk costs a put two more rounds of syncs. Overflowing, evening out, retiring and merging are one mechanism. | For a while a group depends on two disks, and its log of arrivals spans them. |

## The hard part: other holders' cursors

Holders follow each other's arrivals by position, and a position belongs to one disk's log. I made the parts' logs one log by reading them in order. A moved piece
simply arrives again, which costs a follower one lookup. A position in a part that has gone is void, and starting again from zero lists just what it would have listed anyway.

A group can go from A to B and back to A while A still has a part. A position in A must then not mean "B has been read". So each part has a random mask that goes into
its positions, and the mask changes when its place does. I considered keeping masks in memory only, but then every restart during a move would make each follower list the group again.

**My wrong guess** was that a part needs a new mask only when it gains predecessors. When A moves to the end, B loses one. A follower can start at B under the new order,
and a crash can bring back the old order, in which its position says that A has been read. I found this by reasoning about a failure of the crash test, and it turned out
not to be that failure: the test had expected a follower to see a piece that was being dropped, and that the crash brought back. Now every part from the first difference on gets a new mask.

## A value must not outlive its pieces

A holder's cursors are stored with the group, and vouch for its pieces. With two disks, one can be missing or rolled back while the other has the cursors.
Dropping the value of every spread group at a start would have been simplest. But a power cut during a move would then look like a lost disk, on many servers at once.

So every part stores the layout, with how far each part had got, and it is synced before a piece leaves a part. A start tells a clean crash from a loss by that.
The crash test found one false loss: an emptied part was dropped without waiting, the whole group was then dropped and written anew, and after the crash the stale layout
was the newest. The mover now waits for that drop.
It also found a missed loss, in one seed of 60. A crash left the new layout on the new home alone. The next run went by it and stored pieces there, while the old disk
still said that it had the whole group. A start now writes the layout of every spread group again.

## Choosing moves

- Disks are evened out by fill, to within 5%. A move may not open half as wide a gap the other way, so nothing goes back and forth.
- A spread group goes to the disk that would be least full. At first, a move that a restart had cut at the half-way point turned round, since both disks had equal claims. The home now has a small preference.
- `drain --dir` is the same mover, with the disk's room set to zero. The flag is on the disk and not in the config, or a new disk at the same path would be retired too.
  If the other disks are too small, the controller first moves slots away. The order has a command of its own, since an older controller would ignore the field and drain the whole server.

## Measured

On a 32-vCPU AMD EPYC VM shared with other work, at a load average near 120.

| What | Result |
|---|---|
| The reported case: 125 MiB on disks of 200 MiB, 600 MiB added, 200 PUTs of 1 MiB (`go test -tags faults ./test -run ALargeDisk`) | No 507, and the disks even out |
| Emptying 1.2 GB onto another directory of the same ext4 disk, with the mover's rests (`go test ./internal/store/pieces -run '^$' -bench Retire -benchtime 4000x`) | 162 and 171 MB/s |
| Overwriting on tmpfs, three runs each (`-bench 'Overwrite/callers=32,reads=3' -benchtime 8000x -live 300000000`) | 501 to 602 MB/s at 0.2.0, and 528 to 593 now: no difference shows |
| Power cut at every sync while three groups keep changing among three disks (`-run EverySyncOfAMove`) | About 500 cuts for each seed; 120 seeds pass, with `-seeds 40` |

## Left

- A sweep tests a moved piece again, since it has arrived again.
- When every disk is nearly full and deletes free a little on each, a group can change homes often. Each change makes its followers list it again.
- Rebuilding a damaged index still reads the whole disk before the server boots.
