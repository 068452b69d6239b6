# No write is refused while garbage waits

## The problem
With the default `grace` of 5 minutes, overwrites on a fleet that was 70% full got 194 answers of 507 in 12,000 PUTs. Three things added up:

- `grace` was cut short only once a disk had less than 1 MiB left.
- Each owner learned that by polling the holders of one page of its notes a second.
- No replaced file goes in under 2 s, since a download needs that long to say that it is reading. The writer gave up at the first refusal.

The third means that no threshold is enough. In `TestOverwritesNeverFailForRoom`, seven writers fill the free 30% long before 2 s are over. On the old code all seven failed.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Raise the threshold, and keep the polling | It leaves the last 2 s, and one mechanism more than is needed. |
| Never wait out `grace` for blobs, since holds protect downloads | A hold lapses if its server is cut off from the owners for 10 s. Where there is room, the margin is free. |
| Tell holders early that a blob is dead, and let them drop it when they need room | Two messages for each blob, a list on each holder, and still the last 2 s. |
| A writer always waits some seconds before it says 507 | A cluster that is really full would hold every PUT's turn for that long. |
| **The controller adds two flags to its answer to each report** | It already hears of every disk four times a second. |

The first flag says that every server has a fifth of its room to spare. Without it, notes wait 2 s and not `grace`. It is one flag for the cluster, because a file's blobs may be anywhere.
A fleet that is three quarters full keeps its `grace`, and its garbage can never take the room that repair and moves need.
The flag is believed for 5 s. So an election costs nothing, while a longer outage, or a controller of the last release, errs towards freeing.

The second says that some server has a note that it has yet to act on. A blob that no group takes waits while that is so, for up to its usual 20 s.
Notes that wait for a download or a dead server do not count, or a full cluster would never refuse promptly.

## Details that mattered
- **A PUT right after a DELETE.** The news takes up to 0.6 s through the controller. So a writer believes "no garbage" only once it has heard that for so long, and then tries once more.
  A full cluster therefore says 507 after about a second, and not at once.
- **At most 64 writes wait on one server.** Each holds a turn that a read or a delete could have. The rest get 503 while there is garbage, and 507 if there is none.
- **Waiting for room is kept from the pacer,** which would otherwise take it for load and slow the background work down.

## Result
`go test -tags faults ./test -run CrowdedDisks -v` overwrites 300 KiB files on six servers with disks of 160 MiB, 70% live. On a 32-vCPU AMD EPYC VM, shared with other work, it made 1,635 PUTs in 16 s and none failed.
That rate is the room divided by the time that garbage stays, so it says nothing of larger disks.

## A gap between two thresholds
`TestADamagedStoreGivesWayOnceOthersHoldItsFiles` once left a server "full" for two minutes. Its 160 MiB disk holds 80 MiB of records, and about 10 MiB of garbage from a refill that ran out of room.
The record store compacted at any cost only below 1.5 times its reserve, which is 48 MiB there. The piece store is full below its own reserve and one blob, which is 49.6 MiB.
Between the two, nothing freed the garbage. On large disks the gap was from 4.7% to 5% free.

We printed the free space at the end of that test. Eight runs ended with 48.5 to 60 MiB, and two of them were stuck. With the threshold at 1.75 times the reserve, six runs all ended with 59 to 60 MiB.

## Details that the manual leaves out

These hold at format 7, and go with [operate/disks.md](../../docs/operate/disks.md).

The first disk holds the records. Once the records take more of that disk than is free, new files of over 512 bytes go to the other disks, in pages of 4 KiB.

A disk with under 64 free inodes counts as full.
