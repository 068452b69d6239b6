# Testing on a fleet that has been lived in

## The problem
Every test of real processes began with empty servers of one disk, on a device with 80 GB free. So no test met the state that users are always in.
A `move` was refused from 46% full, and from 18% on servers with four disks, and the whole suite passed.

The storm, the soak and the fault matrix needed servers that are 75% full, with three disks of unequal size, in a fleet that has grown from half its size.

## Where the disks come from
| Option | Why not, or why |
|---|---|
| A flag that caps a directory's size | Not built. The server would then do its own accounting, and the tests would pass over `statfs` and `ENOSPC`, where several of the faults were. |
| Loop devices with ext4 | Not built. They need root, and a killed test leaves them mounted. |
| A tmpfs in each server's own namespace, as the tests of full disks have | It goes with the process, so a server cannot restart on it. |
| **A tmpfs in the namespace of a process that only waits** | Chosen. |

The keeper is `unshare --map-root-user --mount`, ending in `cat` on a pipe. Servers and tests reach the disk as `/proc/PID/root/...`, so nobody enters the namespace.
The mount goes when the pipe closes, however the test ends. The price is that a sync costs nothing, so these runs check room and correctness, and their speeds say little.

The disks are 256, 384 and 640 MiB, and which comes first varies. Smaller ones would not do: each keeps a reserve of at least 48 MiB, which on 192 MiB is all of the free quarter.
Fullness is read from the file systems, and not from `baton status`, which had been wrong about it. The files that fill the fleet share the load's buckets, and are all read back and checked at the end.

## What it found
On a 32-vCPU AMD EPYC VM shared with other work:

    baton demo --lived-in --size 300KB --tail 1 --keys 1 --new-keys 0 --rate 500
    go test -tags faults ./test -run LivedIn

- On the placement of 0.2.0 the first order failed: `no room for a route of bucket "bench-00051": it needs 2.0 MiB, and s2 has 0.0 MiB left`.
- With routes charged only for their records, the storm passed at 70% of capacity, with no failed call in 47,603 GETs and PUTs.
- The case with a paused owner then never completed: one server missed pieces of 7 groups for two minutes. Groups could not yet spill onto a server's other disks, which is the likely cause. It has passed since they can.

## Wrong guesses
- **The soak as it was.** It adds one server to twelve and then takes two away. Three quarters of four servers do not fit on three, so this one first adds a server to each zone.
- **The holder's trial locates every file of the hot bucket** to choose its victim. With a thousand old files there, that outlasted the move's notice. It now looks at 200.
