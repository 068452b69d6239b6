# The routing client

## The problem

Quorums hide a paused owner, but not a paused coordinator: a request sent to that server waits for as long as it sleeps. With
plain S3 clients and one server of six paused for 5 s, 611 of 13,229 calls waited over a second. Only the client can fix that,
by sending the request elsewhere. For a write that is dangerous: the first copy may land later, on top of a newer write.

## Measured

`baton up`, then `baton bench --client C --rate 1000 --buckets 20 --keys 20 --duration 14s`, with SIGSTOP to one server 6 s after
the command starts and SIGCONT 5 s later. One run each, on a 32-vCPU AMD EPYC VM (one virtio disk, ext4) with a load average
of 22 to 28 from other work. Waits are in ms, for GETs and PUTs.

| client | p99.9 | max | over 1 s |
|---|---|---|---|
| plain | 4,953 | 5,027 | 611 |
| routing, hedges off (`hedgeBurst = 0`) | 10.4 | 1,267 | 2 |
| routing | 15.2 | 21.6 | 0 |

Hedging was expected to do most of the work. It does not: choosing the owner with the fewest requests in flight already keeps
all but two calls off the paused server, because two stuck requests make it the busiest. Hedges rescue those two. With many
client processes, each would have its own stuck calls, so hedges should matter more there; that was not measured.

Without a fault, the median PUT rose from 2.9 to 4.0 ms, and the servers' CPU for an operation by 6%. That is the reservation.
The median GET did not improve (1.43 against 1.52 ms): at 4 KB an owner still has to ask a second owner, so it saves a message and no round trip.

## Making attempts take effect once

Only the last option was built.

- **Never resend a write.** Safe, but a killed server then fails calls.
- **An idempotency key that owners remember.** The record that holds the key is gone once the file is overwritten, which is the very case that matters.
  A table of keys would have to follow handovers and be forgotten safely.
- **Reserve only when the first attempt is late.** It would spare the round trip, but the first attempt has by then chosen, or will choose, a version of its own.
- **Reserve first.** All attempts carry one version, so a late one loses to every later write by the ordinary rule, and owners keep nothing new.
  The token has an HMAC, since a made-up high version would pin a key.

Its weakness is expiry when the floor rises. An upload longer than the renewal period would expire every time, so after a second
expiry, or one after a long upload, the write goes unreserved to one server. An attempt whose body was never read to its end cannot
have landed. Without using that fact, a slow upload that lost its server and then its reservation would be indeterminate.

The first version still failed a slow upload in a test on real processes, as indeterminate after a 410. Reading the code gave
two ways there, and a test now reproduces each. It let the attempt on a paused server run on beside the failover, so that body was
completed into a socket buffer. And it cancelled pending attempts at the first refusal, which left them in doubt. Now an unfinished
upload to a silent server is dropped, and a refusal waits up to 2 s for the other answers. One case remains: a server that stops
in about the last second of an upload whose reservation has also expired.

A losing attempt must have stopped reading before the call returns. Otherwise the caller reuses its buffer, and the loser sends
those bytes under a valid reservation.

## Can the reservation's round trip go?

It adds 0.3 ms to a PUT of 0.75 ms, and 40% to the servers' CPU for it. Every way around it that we found gives up the promise:

- **Reserve ahead, in batches.** A version must be above every write acknowledged before the *call* began, so it cannot be older than the call.
- **Let the client choose a version by its clock.** Then a clock decides what is lost.
- **Send the first attempt plain, and rely on the check that its socket is still open.** A close does not cross a partition. And two attempts
  with different counters can have a third client's write between them, so one call takes effect twice.
- **Reserve while the body is being sent.** It hides the round trip only behind bodies so large that it does not matter.

What can go is the *second query*: a reserved write asks the owners again, though its reservation just has. Commit 7c4102c skips that when the
window is the same and the first query saw no promise, manifest or full disk. It passed 1,500 seeds of the simulation. With
`compare throughput --sizes 4KiB --loads put`, three runs each, on a crowded 32-vCPU AMD EPYC VM:

| | Two queries | One query |
|---|---|---|
| One client: PUTs a second | 914 (904 to 924) | 952 (809 to 1,015) |
| 128 clients: server CPU, µs | 508 (474 to 523) | 469 (449 to 542) |

We expected it to recover half of the cost. The cost is the HTTP exchange, not the query. The gain is within the noise, and rule 3 would have had
one more case, so it was removed.

## Slow or silent

A timer cannot tell a long upload from a dead server. A timer on the upload's progress (only reasoned about) fails both ways: a
paused server's socket buffer absorbs a trickle for a long time, and a healthy server may hold an upload back for 5 s at admission.
So the client asks another question, whether the server answers anyone, and probes it if not. That also lets a download leave a
paused server, and brings a server back without risking a real request.

Losing to a hedge counts against a server only if it answered nothing else meanwhile. At 10,000 requests a second with 1% hedged,
blaming every loser would keep every server avoided.

## Following the config

A watch for each client would put every application process on the control plane's load, and polling costs in proportion to
idle buckets. A stamp on each response costs three lookups, and only buckets in use are fetched. It names the config version that
fixed the key's last window. A split needs no stamp of its own: the children have the parent's owners until one gets a window.

## Changing servers without signing again

The signature covers the Host header, and servers do not care what it says. So the client changes where it connects and leaves the
header alone, which works for presigned URLs and signed chunks too.

## A download whose file is replaced
**Problem.** In [a storm on 190 overloaded machines](lanternlys-whole-load.md#the-storm), 11 GETs of 2.7 million failed. A probe failed, so the client cut the download off, and the rest was refused with 412.
But a server keeps the old content for a download that is under way. The client had given up the only source.

- **Ask first, leave second.** A hedge did so already, and now so does a failover. If no other server sends the rest, the client waits for the first. After 30 s without a byte it gives up if the probes still fail, since a paused process never breaks its connections.
- **A body of up to 1 MiB is read before the call returns.** The caller has then seen no header, so the GET can start again and return the new version. That is the only remedy if the server is really gone.
  It costs one copy through a pooled buffer, which was not measured. After three fresh starts the body is streamed like a large one.
- *Starting again at the first `Read`* needs no buffer, but the caller has the old length and ETag by then.

A larger download still fails if its server dies and its file is replaced. The tests are in `test/routing/download_test.go`; the run on 190 machines was not repeated.

## Details that the manual leaves out

These hold at format 7, and go with [reference/client.md](../../docs/reference/client.md).

- After a connection error, a 500 or a 503, it tries another server, up to five in all.
- After `SlowDown` it holds that bucket's calls near the rate that was accepted, and refuses the rest itself.
- If an answer is among the slowest 2%, and has taken 10 ms, it **hedges**: it asks a second server too. `NoHedges` turns that off.
- Hedges, and attempts after two failures, may add a tenth to the calls and bytes of first attempts. Slow answers can use only half of that budget. Leaving a dead server is free.
- It probes a server that keeps a call idle for 50 ms. Transfers move if that server does not answer, or has [stepped aside](../../docs/operate/deploy.md#a-server-steps-aside). Uploads of over 1 MiB are hedged only then.
- Listings, other documents and downloads of up to 1 MiB are read into memory before the call returns, so they are hedged to their last byte.
- A larger download that breaks or stalls resumes on another server, and waits 30 s if none sends the rest. It fails if the file has been replaced and its version is not kept.

The client may be the slow part itself. While it is short of CPU, or most probes take over 50 ms, it hedges only away from a server that lags behind the others. It blames no server for time that it has lost itself, and on a slow link waits four times the probes' delay longer.

The client keeps to the first cluster that it reaches, and avoids an address that has passed to another.
Once no server of its cluster serves clients, it changes to that cluster's promoted standby, if any endpoint leads there, or else to the cluster of most of its endpoints.
It also leaves a deposed primary whose servers still answer, if none is ready or no file has been served for 10 s. It goes back only once that site has been promoted again.
