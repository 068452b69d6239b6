# Limits and meters

## The problem

A team could not be kept to a rate or billed for traffic. A limit was to hold for the whole cluster within a tenth over 10 s, for 40,000 buckets, with no round trip, and without the control plane. Totals were never to fall.
[The manual](../../docs/internals/limits.md) has the design that stands.

## Limits

These lost on arithmetic, and were not built:

| Option | Why not |
|---|---|
| A limit on each server, as Ceph has | Wrong by up to the number of servers |
| Leases of tokens, like a quota's allowance | At 5 calls a second on 60 servers, a token lies on a server until its next call. Up to 12 s of the limit is then parked, and is spent at once or lost. |
| Asking a keeper when the lease is used up | Exact, but with a low limit every call pays the round trip |
| Each bucket's banker on its own server | Every server then tells every other in each tick: 600 messages a second each, against 205 measured with four bankers |
| Charging a large file and not slowing it | A file of 100 s puts 10 times the limit in one span, and nothing in the next nine |
| `x/time/rate` for the balance | It refuses more than its burst at once, and has no refund of a known amount. The balance is three lines. |
| Sharing code with `server/quota` or `server/activity` | A quota proves a bound with stored holds and counts, which is a round trip. `activity` keeps only the busiest names, and only while somebody looks. |

The share that passes is Raghavan's "global random drop", steered by the balance, and with a running sum in place of a die. Each step was measured in fake time on 60 servers. The table has the lowest span of 10 s, over 10 seeds, and 20 for the last row:

| Step | 100 times over | 5 of 500 a second | Files of 5 s | Demand leaps and falls 20-fold | Messages a server and second |
|---|---|---|---|---|---|
| Urgent news at most every 20 ms | 0.74 | 0.86 | 0.89 | 0.86 | 232 |
| Every 2 ms from a gate's second call, and from the banker; otherwise 25 ms | 0.95 | 0.94 | 0.95 | 0.87 | 205 |
| A balance that fills up overrides the estimate of the demand | 0.95 | 0.92 | 0.95 | 0.91 | 205 |

**The wrong guess** was that a flood would break the upper bound. It broke the lower one: what slips through in the first 20 ms is paid back, and the span that begins just after is short by that much.

### On processes

Six servers and a gateway on three busy cores, with closed-loop clients for 10 s, one run each. Limits of 5 and 50 calls passed 1.03 to 1.06 of their due, also through a gateway of 0.6.0. Fake time had missed two things, both because a paced transfer looks late:

| Limit, and files | At first | Cause | Now |
|---|---|---|---|
| 1 MB, downloads and uploads of 300 KB | 0.33 and 0.54 | Hedges shared the limit with their first attempts, and the refunds came in lumps that overflowed the balance | 0.99 and 1.02 |
| 20 MB, downloads of 30 MB | 0.88, with 16% too many bytes metered | The gateway moved each download at a pause, and dropped what it had read ahead | 1.06, metered exactly |

Those moves also showed that a gateway lost part of a blob when a download with passes moved, and served a wrong file of the right length. That is fixed.
With each owner paused in turn for 0.3 s, the meters had exactly the 3,507 downloads and 2,649 uploads that the clients had made through the gateway.

### Two faults that a user met first

| Fault | Cause | Fix |
|---|---|---|
| `aws s3 cp` of one file of 100 MB failed in 3 of 4 tries under a limit of 10 MB, with no other client | Its ten parts kept the gate busy, so each further part had about one chance in ten, and three tries | Parts and ranges join, and wait. The file takes 11 to 13 s, and is metered exactly. |
| Lowering a busy bucket's limit fiftyfold shut it for over 13 s | A balance of 0.6 s became one of 30 s | The balance shrinks with the limit |

Letting every transfer wait was not built: a flood of small files would hold connections, and nobody would hear `SlowDown`.
The first try passed 1.26 of the limit in small ranges, since a small body was never slowed. It now waits before it is sent.

**The price** falls on gateways of 0.6.0, whose hedges join too. Their download of that file took 22 to 27 s and was metered 2.1 to 2.5 times, and small parts got 0.78 to 0.98 of the limit.
A copy in parts is not slowed, so it is still refused.

## Meters

| Option | Why not |
|---|---|
| In the control plane | etcd is founded anew whenever its quorum restarts, so only the config lasts. Totals there would send 40,000 changes to every server again and again. |
| On each server's disk, summed when asked | The sum falls whenever a server is down or drained |
| Each server writes the bucket's record itself | 60 times the writes |
| Deltas with batch numbers | A keeper that dies leaves its batch in doubt: it is then lost or counted twice. Running totals need no such decision. |
| A tombstone, as a quota's holds are | Forgetting has exceptions in scans, merges and reads, and each would be a way to lose the totals. A live record with no weight needed two lines. |

Counting a hedged call once: leaving out attempts whose client has hung up, as `baton top` does, counts both when they end together. Leaving out those marked as hedges lets any client mark every call. So the first attempt's server matches them.

## What stands in the way

- With no round trip, a server cannot tell the first call of a flood from a lone call. A burst on N idle servers passes N calls, which at 5 a second on 60 is 12 s of the limit.
- A DeleteObjects and a copy are not paced, so one that is worth over a second of its limit breaks the tenth in that span.
- If all 40,000 buckets were past their limits at once, a banker would send its rations every 0.6 s. That was not measured, and nor was any of this on separate machines.

## Details that the manual leaves out

These hold at format 7, and go with [internals/limits.md](../../docs/internals/limits.md).

In fake time, on 60 servers with links of under 1 ms. The range is that of every span of 10 s in 25 s, from the first call on, over 20 seeds:

    go test ./internal/server/limit -v -seeds 20 -bench Call

| Limit a second | Offered | Share of the limit that passed |
|---|---|---|
| 1,000 calls | 3,000, on one server, on all, or shifting every 1.5 s | 0.98 to 1.06 |
| 100 calls | 10,000 on all | 0.95 to 1.07 |
| 200 calls | 300 and 6,000 in turn | 0.91 to 1.07 |
| 5 calls | 20 or 500 on all, or 50 on one | 0.92 to 1.08 |
| 5,000 calls | 1,000, of which one in a hundred deletes 1,000 keys | 0.91 to 1.08 |
| 10 MB | Files of 50 MB on all, or one of 1 GB | 0.95 to 1.07 |
| 500 calls | 5,000 on all, and the banker is killed or paused (one seed) | 0.97 to 1.08 |

With 40,000 buckets limited to 100 calls, 115,000 calls a second, and ten buckets far past their limits, each server sends 205 messages a second. With no calls it sends none.
Both limits of a call take 1.4 µs of CPU in all among those buckets, and 0.03 µs without a limit (three cores of a busy machine).

To a gateway a paced transfer looks like a slow server. So servers refuse hedges while the bucket is rationed, and `Baton-Paced` tells the gateway not to move a download for a pause alone. A gateway reads a blob from its holders only if that is at most a tenth of a second of the limit.

A write is judged at its reservation, and charged when it is sent. Any client can claim that a request belongs to a call that has passed, so such requests are refused too once the debt is 2 s.
