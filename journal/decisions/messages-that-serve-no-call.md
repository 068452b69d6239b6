# Messages that serve no call

**The problem.** A profile of the main job on twelve servers counted 3.5 messages for repair, freeing and pings beside each call. Each wakes two processes.

**How we counted.** [A patch](../patches/count-messages.patch) counts the requests that leave a server, by kind, under

    baton-lab fleet local ./baton --rate 200 --size 100000 --buckets 2000 --env COUNTS=DIR

on four cores of a busy AMD EPYC VM. Each variant was a patch of `a52ff101`, and ran three times beside that commit, on the same cores at once. `go test ./internal/check/sim -run TheMessagesOfEachCall -v` holds the rates of a smaller load.

| Requests for each call | Before | After | By |
|---|---|---|---|
| `Compare` | 2.70 | **0** | News with ids |
| `Arrived` | 1.07 | 0.65 | The same |
| `Drop`; `Inspect` | 1.55; 0.66 | 0.56; 0.34 | Gathering notes. At the full 4 s, as under the defaults, 0.20; 0.14. |
| `Ping` | 1.32 | 1.10 | No ping after a quick query |
| `Scan` | 0.48 | 0.49 | |
| `PutShards`; `Coded` | 0.48; 0.12 | 0.49; 0.12 | |
| **All of these** | **8.4** | **3.8** | |
| The calls' own | 3.2 | 3.2 | |

| The servers' CPU, as a share of about 6,500 µs for each call | Three runs |
|---|---|
| News with ids | 1.03, 0.98, 0.95 |
| Gathering notes | 0.88, 0.93, 0.93 |
| Fewer pings | 0.97, 0.94, 1.05 |
| **All three** | **0.86, 0.93, 0.93** |

Runs differ by about 5%, so the first and third rows prove no gain. With all three, p99.9 was 145, 124 and 259 ms, against 203, 119 and 213: the machine's noise.

Nearly all of these messages come at a fixed rate for each pair of servers, or for each group. A server here has 17 calls a second, and one of
Lanternly's 1,917. So the gain for each call is far smaller on a busy fleet: it is mostly the cost of being lightly loaded.

## Comparisons

News said only "this group has new pieces", and each holder then asked for their ids. So a tick cost one `Arrived` for each peer, and a `Compare` for each group and peer.

| Option | Verdict |
|---|---|
| The writer reports a missed third copy, and holders keep quiet | Not built. A writer may die right after its answer, so holders would need its word that all three arrived, and a timer for when that word stays away. That is a message for each PUT again, or state in every later one. It would also leave the cursors behind, and with them more to read at each restart. |
| News of copies waits 15 s, as that of shards does | The rough patch that showed the gain. A missed copy would wait as long. |
| **News carries the page that the `Compare` would have fetched** | Built. No writer is involved, and the page goes through the same code as an answer. |

Two rules keep it safe. A page moves a cursor only if it begins at or before it. And it never counts as reading a member to the end, since it may be older than
the epoch, the drain or the `wait` that asks for such a read. Anything unusual, such as a gap, a failure or a second page, falls back to a comparison.

News of shards had a timer for each group and peer, so nearly every tick had something for every peer. It now has one for each peer.

Our first script for the gap passed with the rule broken: the group was empty, and a cursor of zero continues nothing. Its mutant showed that.

## Freeing

A pass already sent one message to each peer, across groups. But passes came two or three times a second, with two or three notes each.
After a pass that had work, notes now gather for 2 to 4 s. A lone delete is freed as soon as before. Under steady deletes bytes stay up to 4 s longer than `grace`, which is 5 minutes by default.
The deadline of `erase-within` is the same: the wait is at most 1/256 of it. Nothing gathers while any server is four fifths full, or the controller is silent.

The first version gathered for 4 s whatever `code-after` was. At 5 s, dead copies then stayed until they were due, and 40% more blobs were coded. So the wait is at most a quarter of `code-after`.

Each of a key's three owners still releases its blobs. Leaving that to one would need a message to say that it has.

## Pings

We guessed that all pings were checkups. Half are not: each second an owner pings every server that shares a route with it, to learn which buckets have changed, and then scans those.
No other message says that, so they stay. A checkup now sends none if a query was answered in under 5 ms, within the last 20 ms.
The first version took any quick call, which a busy server with a bad link would always find. The last query is a fair sample.

## Coding

A batch costs eight `PutShards`, two `Coded` and nine syncs, however few blobs it has. We did not build batches across groups, by this arithmetic:

| | Blobs a second, for a server; for a group | Blobs in a batch of one group | Of all the server's groups |
|---|---|---|---|
| Twelve servers at 400 calls a second, `code-after=5s` | 2.4; 0.24 | 1.1 | 2 to 3, to 11 peers in place of 8 |
| The same with the default of 1 h, gathering for 4 s | The same | 1.4 | 7 |
| The same, gathering for 30 s | The same | 5 | Full |
| Lanternly | 140; 14 | Full, at 1 MiB for each holder | Full |

So what small batches lack is time, and an hour has plenty. Copies now gather for an eighth of `code-after` up to 30 s, where the limit was 4 s. With a blob every 2 s, 60 blobs
take 6 batches (`TestCopiesThatComeSlowlyAreCodedInBatches`). The load above sets `code-after` to seconds, and gains nothing from it.
