# Gateways push uploads to their holders

**Problem.** With direct reads, [sixty servers](../runs/sixty-servers-with-direct-reads.md) still sent 1.57 bytes for each of the clients', and their links bound the rate. A coordinator passed two copies of each upload on.

**Choice.** The gateway carries those copies to the holders' memory, and the server orders them stored. [The internals](../../docs/internals/gateway.md#pushes) have the rules. [Letting the gateway store blobs](a-diskless-coordinator-and-receipts.md) was turned down before.
No round is added, since the body already waits for the reservation's answer, which suggests the group. An order has a GMAC, which ran at 7.9 GB/s against SHA-256's 1.6 (one run, 1 MiB).

## What a late push may cost
[The prototype](../patches/pushes.patch) had an order wait 100 ms at its holder. That time counted as the holder's, and the order kept its places in two windows, which all uploads share. One gateway that was short of CPU could have turned every server away from sound holders.
[On twelve servers](../runs/direct-reads-on-twelve-servers.md#with-a-prototype-of-pushes) it brought the bytes to 1.1, and did not raise the rate: that run had too few clients, and a starved server.
With 1,792 clients, one run each, it went from 9,901 to 12,349 calls a second, the bytes from 1.50 to 0.97, and the p99.9 flat out from 745 to 513 ms. A call cost servers 2,880 µs against 3,205, and gateways 994 against 896.

These were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| The reply states the wait, and the server subtracts it | While it waits, the holder still looks silent, and the places are still held |
| An order that is in no window, and measures nothing | A paused holder or a sick disk would be found only by timeouts of 2 s |
| A call that only waits for the push, and then an order | A round trip more for every push that is not early, and a second timer for a paused holder |
| The gateway holds the body's end back until the pushes have left | The server's hashing would no longer overlap with them |
| **An order waits 5 ms, and is repeated after a quarter of the time so far** | About twelve messages for a push that never comes |

A paused holder is found as before, since it leaves an ordinary call unanswered. The bytes follow when a hedge would: after twice the usual time, from 20 to 300 ms. A fixed 100 ms was too short with full links, where holders missed 0.1 to 13% of the prototype's pushes. The bound stays below the 500 ms after which a holder fetches a missing copy itself.

## The prototype's other faults

| Fault | Now |
|---|---|
| A client could claim pushes through a gateway of 0.6.0, and so pick its groups | The name travels in `Baton-Via`, which every gateway replaces |
| Any refusal counted as waste, so one client could stop a gateway's pushes | Only a server's word counts. A client that delays its trailer delays its own push, which would otherwise expire. |
| Chunks under 2 KiB were not pushed, and cost the whole wait | A push of no bytes says so |
| The Go client's tail was taken for part of the file | The suggestion states the size |
| Files of up to 64 MiB took eight groups in turn, with a copy of all on one server, and tripled a bulk transfer's bytes on its gateway's link | One group, and 4 MiB at most. By the distribution of an old fleet's sizes, 1.6% of its bytes are in larger files. |
| The pool and the waiting pushes were outside the plans for memory | Both are in them, and a push that stalls counts until it ends |

## The second reservation
A gateway reads a body only once the reservation has shown its signature to be good. So for any body over 16 KiB the last byte comes after that, and the gateway reserves again: a PUT is three requests. On twelve servers a typical one waited 5 of its 23 ms for that token.
Now the server stores the blob during that wait, as it always did for larger files. That should save a round trip and a sync. **It has not been timed,** since one machine has no round trips to save.

Reading small bodies first would save the request too. But a gateway would then keep strangers' bytes, and it would do nothing for clients that wait for `100 Continue`. It was not built.

## Left as it is
- Parts of 5 MiB or more still cross the servers' links three times.
- A quiet gateway dials holders for an upload that it then does not push: at most once a minute for each server.
- A gateway pushes also while most servers answer it late. With the servers' links full, round trips took 20 to 70 ms, and that is when pushes gain. Its backlog and the answers tell it when its own link is the slow one.
- A pool's share is by connection, since many gateways have one key.
- Pushes have connections of their own, since a frame of 1 MiB would hold up reservations. That is reasoning, and not a measurement.

## Details that the manual leaves out

These hold at format 7, and go with [internals/gateway.md](../../docs/internals/gateway.md).

If a push is wrong, finds no room or is late, the server sends the bytes (G6). It waits 20 to 300 ms for a late one. That wait is not held against the holder and takes no room in the server's queues, so a slow gateway delays only its own uploads. Pushes have connections of their own, or reads would wait behind them.

Nothing is pushed:

- for a body of up to 32 KiB, where it would cost more than it saves;
- for a body of over 4 MiB, since a bulk transfer would get only a third of its gateway's link;
- for an upload that has no reservation, is not kept in the gateway's memory, or goes to a second server;
- while the gateway's connection to a holder is missing or backed up, or its own link stalls.

After 20 wasted pushes in a row, the gateway pushes only one upload in ten. A refused upload counts as no waste, or one client could stop the others' pushes.
