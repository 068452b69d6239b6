# Reading a blob that may be copies or shards

## The problem
Coding changes no record, so a reader does not know whether a blob is three copies or k+m shards, and the blob may change form under it.
A coded read also waits for the slowest of k servers, where a copy waits for one. The goal was a p50 within 1.5 times that of copies and a p99 within 2 times, also with a holder paused.

## Which form to ask for
Only the last was built.

| Option | Why not |
|---|---|
| Copies first, and shards if all three are absent | Up to three round trips for every old file, and a 2 s timeout if one of those holders is dead. |
| Both at once | Five more calls for each read of a new file, which is the main job. |
| By age alone | After an upgrade, or while a group's coding is held up, every old blob pays a round trip for days. |
| A holder that lacks the shard answers with its copy | No wasted round trip for a whole blob, but four wasted calls, and only three of the nine holders have a copy. |
| **By age, and each server corrects that age for a group after a wrong guess** | One number for each group. A group is coded oldest first, so a few misses find the edge. |

A server that seldom reads a group learns little, so in a large fleet a backlog still costs a round trip for most reads of it.

## One routine
`blob/read.go` replaced the race among copies. It keeps one call for a copy under way, or enough for k shards, and both once an answer says "absent". A call that is late stops counting, and is still heard.

- **A range that needs decoding reads the whole blob.** Only a whole blob can be held against its writer's checksums. Decoding the same range of k shards would move less, and a parity shard with sound checksums and wrong bytes would then reach the client.
- **Repair does not use it.** A holder has just been told who has what, must fetch under an epoch, and needs no hedge. The two share the codec, which does all the checking.
- *A mistake:* when a range's holder was late, the read turned to whole shards and asked that same holder again, because nothing had yet marked it as slow. That was two hedges for one dead server. A member that is late now goes last.

## The verdict of "lost"
A census is no snapshot. Six holders can say that they lack their shards, the blob is coded, and the other three then say that they lack their copies. That is three shards of five under a complete epoch, and the file would be marked as lost.
So shards are asked for after copies, in a second round: copies go only once every shard is there. A blob with three copies needs no second round. `locate` asks in the same order. The mutant is `lost-while-being-coded`.

The verdict now also needs that no member has shown the blob. With that, the test of an incomplete epoch stopped catching its mutant, since its former holder answered. A second test silences that holder.

## Numbers
`baton-lab coded-reads --rounds 1 --duration 6s`, three times with each value of `--cold`, on an otherwise idle 32-vCPU AMD EPYC VM with one virtio disk.
Two clusters of twelve servers have the same 1,500 heavy-tailed files of 300 KB, one in copies and one in 5+4, and take 500 GETs a second in turn. Times are medians of the runs, in ms, and ratios are ranges.

| Page cache | One server | Copies p50 | p99 | Coded p50 | p99 | Ratio of p50 | of p99 |
|---|---|---|---|---|---|---|---|
| Evicted | up | 2.68 | 6.5 | 2.99 | 6.8 | 1.07-1.14 | 1.05-1.07 |
| Evicted | paused | 2.75 | 9.6 | 3.17 | 8.2 | 1.01-1.16 | 0.78-0.86 |
| Warm | up | 2.30 | 5.6 | 2.47 | 5.7 | 1.07-1.11 | 0.94-1.09 |
| Warm | paused | 2.21 | 8.2 | 2.50 | 7.9 | 1.09-1.16 | 0.72-1.15 |

Coding adds about 0.3 ms. The times include the load generator's own, and the record's query, which flatters the ratios. The calls went over loopback, so the slowest of five was hardly slower than one.
Disks that seek, or a network with a long tail, would show more. One short run on a machine with a load average over 90 gave 2.15 and 2.42 with a server paused, and 0.99 and 0.80 without.

## On real processes
Records have three owners, so destroying any m servers would often take a route's quorum, which says nothing about blobs. `TestEveryCodedBlobOutlivesAnyMOfItsHolders` therefore does two things.
It fetches every shard from the running holders and decodes each blob without each choice of m. It then destroys m holders of one blob, of which one at most is an owner, and reads every file.

- **A data shard has the same bytes as part of the copy that it replaced,** and the copy's freed space is still on the disk. The test of rot sometimes spoiled that space, and left the shard sound.
- **The soak with coding failed once, and the cause is not proven.** For 110 s all eleven servers kept copies waiting, many for over 16 s, while records were written as usual. They stalled together, and recovered together under the same load.
  They shared one disk with other work, at a load average over 200. The soak then passed on tmpfs, and on that disk beside the soak without coding.
