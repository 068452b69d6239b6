# Many writes in one round

## The problem
A versioned key took one save in each round trip and sync, about 280 a second with servers 2 ms apart. A DeleteObjects deleted 1,000 to 1,500 keys a second beside other traffic, and raised the others' p99 twenty times. The scripts are `3-hot-key` and `3-deletes` of `shared/limits`.

We hoped for one mechanism. There are two, since the saves wait for each other, and the deletes only cost CPU.

## A busy key: riders
[Rule V20](../../docs/internals/versions.md#many-saves-in-one-round) has the design. The others were given up on paper:

| Option | Why not |
|---|---|
| One head carries the rows of several new versions | If it loses, its rows stay on an owner, and the next head covers them: versions that nobody acknowledged, and that a retry makes again. |
| The head holds the waiting saves itself, until the next makes rows of them | Every query of the key would decode up to 128 records and their bodies. The sweep and quotas would have to look inside heads. |
| One server batches the saves that it has | Reservations take effect in the order of their ballots, and neighbours in a line are at different servers. Sending a key's saves to one server makes its core the limit. |

With riders each save keeps its server, its checks and its nine messages. Only the waiting is shared.

The simulator's crowds (`TestRiders`) found no wrong answer. Its tests of lines found five ways to lose places or rate:

| What happened | The cure |
|---|---|
| A bid that came again under a new window had lost its invitation | The owner keeps it. |
| The last invited got its promise with the inviting head, which a boundary could then not commit again | That promise comes with the first row. |
| An owner that lagged turned riders down, and gave the next turn before their rows came | It goes by the stored head too, and the next head reads any row that two owners have not shown. |
| A reservation reached the third owner after its own bid, and cut the line there. With syncs of 200 ms, rounds held 14 to 42 saves. | It takes no turn. Such rounds hold 128. |
| The finisher ran a round on every busy key, since its head always has riders | It waits for a head that is 5 s old. |

## DeleteObjects: shared messages
A profile of deletes alone, on three cores of a busy machine, gave 490 µs for each key. Each took seven messages. Syncs were shared already.

| Part | µs |
|---|---|
| Owners' queries, half of it reading the index | 108 |
| The key's task at its coordinator | 103 |
| Owners' commits, and applying them | 60 |
| Growing stacks | 24 |
| Owners comparing their logs | 20 |
| XML, twice | 17 |

The rest is mostly messages and garbage. Owners spent 48 µs in all on copying their lists of proposals as they searched them.

Up to 64 keys now share each message, and one task. Each key keeps its own writer, so one that meets anything unusual goes on alone, and no rule changes. Bundling messages beneath unchanged tasks would have served versions too, but would have left the tasks' 130 µs.

**The first build was slower,** at 2,500 keys a second against 5,600. It ran all pages of all calls at once, so that reservations turned late and each key needed a round. And every guess at a ballot failed, since it had to pass all that had spilled from its route's list. Now a call has two pages of deletes under way, and a guess has to pass only its own key's. That gave 10,400.

## Figures
These are single runs on eight cores of a VM whose load was over 100, so they are only indicative. The scripts check only statuses. No run on a quiet machine has been made.

| One versioned key, saves a second | |
|---|---|
| Before, as issue 64 has it | 280 |
| 8 clients; 64; 128; 256 | 248; 1,107 and 1,157; 1,177 to 1,321; 1,266 |
| Twice that, beside 2,000 calls a second of other teams: the first build | 0, and a third of the others' calls failed |
| With a bound of 384 on the line | 77% and 40% of the rate alone |
| And a reservation that has lost ends with no further bid | 79%. The others' p99 rose 9 times. |

**The first build collapsed.** V19 let any burst of one second in, which was now 2,500 saves. That is more than owners remember, and each write costs more in a longer line. The simulator charges nothing for CPU, so only real processes showed it.

| DeleteObjects, keys a second | Before | After |
|---|---|---|
| Alone | 5,600 | 10,400 |
| `3-deletes` | 1,746 | 1,987 and 1,985, where the script's 30,000 files allow 2,000 |
| Its typical call of eight at a time, s | 3.9 | 2.7 and 2.8 |
| The others' p99, times calm | 10.8 | 9.1 and 7.9 |

## What stands in the way
- **2,000 saves a second:** a save costs 1.8 ms of CPU here, all on the key's three owners, which had a core each. The profile is flat. Sending such saves through other servers would take about a quarter off the owners.
- **Others' waits beside a busy key:** its owners' cores are full, and the front door does not count their work as owners.
- **Ten times the deletes:** beside other traffic, the owners' shared messages are now 6% of the servers' CPU. Deciding that the blobs are dead takes nearly twice that, key by key.
- Delete markers and removals of versions still take a round for each key, so `s3/fanout.go` stays.
