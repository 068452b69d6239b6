# Turning old copies into shards

## The problem

Three copies take three times a file's size, and most of a design app's bytes are old. A new file must be whole on two servers before it is acknowledged, so coding has to come later,
behind the back of readers and writers, while slots move and blobs are deleted. The rules (B6, B8 and B9 in [bytes](../../docs/internals/bytes.md)) came with a model. The model compares whole sets, all the time,
and any holder codes at any moment. This entry is about making that cost only what has changed.

## A shard is a piece with an id of its own

The store kept one piece for each id, and took a second as already held. A holder now needs a copy and a shard of one blob, and after a drain several shards.

| Option | Cost |
|---|---|
| A key of id and number | A new kind of row, header, op, listing and message, each in two formats |
| One row with several pieces | The same, and a row that changes |
| **The shard's number in five spare bits of the id** | The era has 35 bits and not 40: a century at ten changes of the config a second |

With the last, the store needed only counters and a time of arrival. Checksums were bound to the id, so they are now bound to the shard's number too. Ranges, fetches, scrubbing and audits take a shard's id as they are.
The shards of one slot are a range of ids, which makes B9(b) a listing. The danger is a shard's id where a blob's is meant: no record names it, so a sweep would call it dead. A holder refuses such a drop, and a mutant shows that the simulator notices.

## One coder, and no second look

The rules let all three holders of a copy code it, and each drop its own after a comparison. Done literally, that sends 24 shards for 5+4, and reads five back three times.

- **Who codes.** One slot for each group. Choosing by blob would balance better, but each holder has its own order of arrival, so two with one cursor each could wait for each other.
  Coding needs every holder up anyway, so the other two are needed only when a word is lost.
- **The answer to a shard is the comparison.** It comes under the epoch and after the sync, which is all that B6 asks of an answer.
- **Decoding back.** The coder decodes its stripe through every parity shard before it sends any. A holder answers only for those very bytes, and replaces others.
  So all nine stored shards are known to decode, where reading five back would check five. What this does not have is a second machine's opinion. The known answers at each start stand in for that.

A coded blob costs one read, 8 shards on the network and a share of two small messages. `TestOneCoderCodesEachOldBlobOnce` counts them.

## Repair: cursors find the blobs, and a join decides

[Cursors](comparing-pieces.md) look at one member at a time, and B6 needs all answers together. So an arrival only says which pieces a holder *may* need. If it lacks one, it asks every member about that blob.
A holder that lacks its own shard knows that the blob is not coded, and fetches a copy as before. So a group of copies sends no new message, and works beside servers of format 2.

- Cursors hold only for the kinds of piece that were needed when they moved, so those are stored with them. They are erased before a slot's shards are dropped: otherwise a crash, and the slot's return, would bring back cursors that had passed them.
- A blob with too few shards may be the remains of a release, or may have the rest on a member that is away. Waiting would stop a rebuild just when a second server is down.
  Passing would be unsafe: two partial answers, at different times, could each miss it. It goes on the store's list of lost pieces, which already holds up the epoch and outlives a restart.
- News of a copy goes only to the holders of copies, and news of shards waits about 10 s. At twice a second, nine holders would have made 144 comparisons a second for each group.

## What we got wrong

- The other two holders first took over only if they had a shard beside their copy. One of 400 seeds left a surplus copy for good, behind a dead one that the coder would never code. They now also take over a copy that has been first in line for 10 s.
- We expected the arithmetic to be the cost. In a profile of 12 servers, lookups in the index were the largest part of what coding added (2.6 s of CPU, against 0.3 s for making and proving the shards).
  Each holder looked for its shard once for each of eight members that showed one. It now remembers those that it has just stored. We did not time that change by itself.
- The priority of urgent repairs leaked: between two pages, a less urgent group took every turn. It got 34 to 52 of its 100 pieces before the urgent group's 100, over 12 seeds. With half the turns kept free it gets 19 to 26.
- Three of the first 26 scripts passed with their rule broken, because a second path hid the fault or the script damaged the wrong bytes. Only their mutants told us.
- The first figure for a rebuild was above the link's limit. The clock had started after a slow look at the metrics.

## What it costs

    baton-lab coding --warm-up 8s --duration 10s                 # and with --code none
    baton-lab coding --warm-up 8s --duration 12s --rate 3500

Twelve servers and the clients on one idle 32-vCPU AMD EPYC VM with one virtio disk. Files have 300 KB on average, 22% of requests are saves, a third of those last, and `code-after` is 3 s.
Coding took 0.37 to 0.42 of the saved bytes. Each cell is the median of three runs, which alternated, with their range. The runs are short, though space is being reused.

| | Copies alone | 5+4 | Ratio |
|---|---|---|---|
| 128 clients, requests a second | 7,405 (7,046 to 7,765) | 6,984 (6,635 to 7,286) | 0.94 |
| The same, servers' CPU for each, µs | 2,273 (2,135 to 3,131) | 2,895 (2,845 to 2,975) | 1.27 |
| At 3,500 a second, p99.9 in ms, all groups coding at the same tick | 20.8 (19.9 to 22.6) | 46.2 (38.8 to 48.7) | 2.2 |
| The same, each group at a random moment (another VM of that kind) | 22.7 (22.5 to 42.6) | 23.9 (23.4 to 27.8) | 1.05 |
| Its CPU for each, µs | 2,909 (2,904 to 3,864) | 3,840 (3,817 to 4,025) | 1.32 |

The tail came from bursts, and not from the amount of work. The change that spread the coding also spread the news of shards, and we did not time the two apart.
The 0.94 flatters: the servers used about 20 of the 32 cores, and in two of the three runs coding gave way and fell 4 and 9 s behind. Where CPU is the limit, expect 0.76 to 0.79, just short of the four fifths that we wanted.
What is left is mostly the store's fixed cost for each piece, nine times over. Sending several blobs' shards in one message and one commit would be the next thing to try.

**Rebuilding.** With `--rebuild 10000 --warm-up 6s --rate 3500`, a dead server's 640 MB came back at 74 MB/s (67 to 85). The p99.9 was 1.0, 1.4 and 1.9 times calm.
For a quiet cluster we made the network the limit:

    unshare -n sh -c 'ip link set lo up; tc qdisc add dev lo root tbf rate 2gbit burst 1mb latency 100ms
                      baton-lab coding --rebuild 4000 --code-after 2s --warm-up 1s'

Five bytes travel for each that is rebuilt, so the limit is about 50 MB/s. Three runs gave 46, 47 and 48. That is one link for all, and says nothing of separate machines or of a slow disk.
On twelve servers a dead one's slots can go only to the three others in its zone, whose links would then be the limit.

## Coding on write

Commit cf4495c has a writer send nine shards and no copies, and wait for all nine. The next commit removes it. With that commit's program and `--code-after 100ms --rate 3500`, beside the last runs above:

| | Copies alone | Copies, then shards | Shards at once |
|---|---|---|---|
| Bytes written for each that is saved, by arithmetic | 3 | 3.7 | 1.8 |
| PUT p50, ms | 5.8 (5.7 to 8.0) | 6.7 (6.6 to 7.2) | 8.2 (7.8 to 8.5) |
| p99.9 of all requests, ms | 22.7 | 23.9 | 28.0 (27.5 to 33.6) |
| CPU for each request, µs | 2,909 | 3,840 | 3,942 (3,926 to 4,052) |

So the promise of two whole copies doubles what the disks write, and costs no CPU or time. Coding on write also codes the two thirds that are soon replaced, and every save waits for the slowest of nine.
Its program is a little older than the other two.

## How long to wait

    baton-lab coding --saves bursts --code-after 9s --rate 600 --warm-up 22s --duration 20s

Twelve servers with 5+4 on a shared 32-vCPU AMD EPYC VM, one run each, with seconds standing for minutes. In bursts, a file is saved three times on average, 2.3 s apart, and then left. Under Zipf, 2,000 files are overwritten, and a save lasts 15 s on average.
A replaced blob stays for a `grace` of 1 s.

| `code-after` | Bursts: share of saved bytes that is coded | Zipf: the same | Zipf: stored for each byte of files |
|---|---|---|---|
| 1 s | 0.99 | 1.01 | 1.87 |
| 3 s | 0.77 | 0.66 | 1.99 |
| 9 s | 0.36 | 0.36 | 2.20 |
| 27 s | | 0.11 | 2.48 |

Bursts have a knee: at four times the gap between saves, little is coded beyond the third that lasts. Zipf has none, and each step trades work for space.
Below `grace` everything is coded, since a replaced blob is still there. The default of an hour is twelve times `grace`, and four gaps of a quarter of an hour.
At 25,000 saves a second it keeps 9 TB of lasting files in copies, which is 11 TB more than their shards, on over 1,000 TB.

## Checks

    go test ./internal/check/sim -run 'TestCoding$' -seeds 1600 -timeout 0
    go test ./internal/server/blob/holder -run CodedBlobsOutlive -seeds 2000 -timeout 0

Both passed, the first before the lookups were cut. After that, 600 more seeds did, from 2001. The first runs whole clusters, and requires at each change that a blob with no copy has every shard, and in a complete group each in its slot. The second runs 500 seeds on holders alone,
which also swap slots and share them more often than a controller has them do. `mutantcoding_test.go` has 26 mutants that scripts catch, among them one for each of the model's switches about coding, and 4 that seeds catch.
