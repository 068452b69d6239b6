# A disk that is full in any way

The stores assumed that space, once allocated, can be overwritten and synced, and that `statfs` tells the truth. btrfs copies on write, and a quota need not show in `statfs`.
There a refused write or sync counted as a failed disk, and ended the server.

## A refused sync

Linux may drop the pages of a sync that failed, so a second sync can succeed and store nothing. Each writer must therefore write everything again, or give it up.

| Writer | What it does | Why |
|---|---|---|
| Pieces | Fails every put that is written and not committed, and commits the rest again | The client can be told 507, and the group can overflow onto another disk. |
| The record log | Writes the same frames again until there is room | Some may be on the device already. A shorter group in their place could leave a refused write readable behind it. |
| Pebble's manifest and other small files | Keeps what is unsynced in memory, and writes it again | Pebble ends the process if a manifest write fails. Its own `OnDiskFull` tries once more only. |
| Pebble's tables | Passes the error on | Pebble makes the table again. |

A disk that has refused a write counts as full for 5 s, apart from what is freed meanwhile. Without that, a disk under a quota would go on reporting room, and be chosen for more.
The first version of the random test refused one call in twenty and paused for under a second, and so stored only 2 to 8% of its puts. It now waits out the doubt.

## btrfs kept the space

btrfs frees an extent only when none of it is in use, and pieces that are synced together share one. Turning off copy-on-write for the file should not change that, and was not tried.
Each piece is now punched and allocated before it is written, on btrfs alone, which gives it an extent of its own.

Three servers on images of 320 MiB were filled with files of 300 KB by eight clients, and every second file was deleted. One run each, on a shared 32-vCPU AMD EPYC VM:
`go test -tags faults ./test -run Btrfs`, as root.

| | Deleted | New files that fitted |
|---|---|---|
| Written as on ext4 | 291 | 87, after two minutes |
| An extent for each piece | 286 | 280 |

What the two more calls for each piece cost in speed was not measured.

## No holes at all

A new directory is tried with a temporary file before anything is opened, since opening the record store stamps it, and 0.1.0 would then refuse it.
A directory that already has pieces must start, or it could never be drained. It writes zeros in place of a hole, so erasure still holds. That case is tested on a disk in memory, and the refusal on ramfs.
