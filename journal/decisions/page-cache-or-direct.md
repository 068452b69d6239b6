# Large chunks go through the page cache

## The problem
At 300 KB, a PUT cost 3 to 5 ms of server CPU, of which MD5 is 0.4. In `perf record` of the mix, the kernel's clearing of fresh pages was
second only to MD5, and `pwritev` took a tenth of all. An [earlier look](one-write-ahead-log.md) had found O_DIRECT a third cheaper for one append.

## What was built
Commit cdbddb0 writes the whole blocks of any group with a chunk of 128 KiB or more through a second, O_DIRECT descriptor and an aligned
bounce buffer. The partial blocks at both ends stay in the page cache, so no block is written both ways and the format is unchanged.
Commit 0c9d585 removes it.

The first two runs said that it was a clear win: 3,258 and 2,447 PUTs a second at 2.4 ms of CPU, against 2,204 and 1,920 at 3.8 and 4.4 ms.
That was believed for an hour.

## On a quiet machine
A 32-vCPU AMD EPYC VM with one virtio disk and ext4, running nothing else. The builds took turns: 9f9dc5a, and its parent with `directBytes`
raised out of reach. `compare throughput --duration 4s --sizes 300KB --loads mix,put baton=bench/baton.sh`:

| | 22% PUT, a second | CPU µs | PUT, a second | CPU µs |
|---|---|---|---|---|
| Page cache | 5,081; 9,354; 9,095 | 3,219; 1,833; 1,831 | 1,095; 2,237; 2,177 | 10,615; 4,575; 4,387 |
| O_DIRECT | 8,339; 7,948; 7,627 | 1,779; 1,859; 1,790 | 1,981; 1,935; 1,982 | 4,608; 4,521; 4,571 |

The page cache loses only its first run, on a VM that has just booted. The likely reason is that the host must supply each page that the
guest has never touched; that was not confirmed. Once memory has been used, the page cache is an eighth faster at the same CPU.

## The real cost was elsewhere
A small store had segments of 8 MiB, and a group of 300 KB chunks is up to 8 MiB. So nearly every group began a segment: a new file, three
syncs and a directory sync. Commit 3037abf lets a segment that fills within half a second grow to 128 MiB.

On 16 cores of the same kind of VM, with other work on the disk, two runs of each in turn, with
`baton bench --buckets 8 --keys 250 --zipf 0 --size 300000 --new-keys 1 --puts 0.22` (or `1`) `--deletes 0 --heads 0 --lists 0 --duration 4s` on `baton up`:

| | Segments | 22% PUT, a second | CPU µs | PUT, a second | CPU µs |
|---|---|---|---|---|---|
| O_DIRECT | 8 MiB | 7,770; 7,643 | 1,048; 1,018 | 2,356; 2,467 | 2,720; 2,521 |
| O_DIRECT | growing | 7,353; 8,033 | 1,106; 1,041 | 2,087; 2,813 | 2,954; 2,401 |
| Page cache | 8 MiB | 8,787; 8,629 | 1,132; 1,157 | 1,998; 1,980 | 3,950; 3,972 |
| Page cache | growing | **13,737; 14,560** | 788; 771 | 2,420; 2,358 | 3,396; 3,565 |

O_DIRECT is still cheaper for PUTs alone, but users mix. Its first read of any file goes to the device, behind the writes: a 1 GB
download straight after the upload fell from over 2,000 MB/s to about 600. That led to reading three chunks ahead, which stays.

## What to take from it
Two runs on a shared disk decided nothing, and a profile of a fresh VM showed the VM. The fix that mattered was visible in the code, by
counting the syncs for each group, and in no CPU profile.

Staging two chunks at a time was tried for large uploads, and not committed. With `baton bench calls`, a 1 GB upload ran at 572, 544 and 541 MB/s against
518, 563 and 491. One goroutine reads the socket and takes the MD5, which alone allows 800.
