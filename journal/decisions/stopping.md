# Stopping

## Without a failed request

`http.Server.Shutdown` alone fails requests in three ways: the port closes before any load balancer knows; idle connections are closed
while a client may be writing to them; and a request that has just been read is dropped unanswered (`conn.serve` checks
`shuttingDown` after `readRequest`). `SetKeepAlivesEnabled(false)` closes idle connections too.

So a server first serves on for a notice, failing readiness and sending `Connection: close` with each response. Only then does it call
`Shutdown`. `TestNoRequestFailsWhileAServerStops` has clients that never retry, and an upload that outlasts the port.

A notice that ends early when traffic stops was rejected: with sparse traffic it ends before the balancer has looked.
Stopping a whole local cluster needs no notice, so SIGINT skips it, and `baton up` sends that.

## A device with no room

Closing the store flushes the index, which waits for room for ever. The first test for this passed with no fix at all, because the
store gave up its ballast and flushed into that. The test now takes the ballast's room too, and fails unless closing was held up.

Making each wait for room cancellable would not be enough, since Pebble retries a failed flush by itself. A clean close only shortens
the next start, so the process exits after 10 s without one.

## The demo that ignored SIGTERM

`baseline.md` records a demo that was still there 10 s after SIGTERM. Overload alone did not bring that back: five tries, at up to
40,000 requests a second and with a paused server, ended in 0.7 to 1.5 s. Freezing the control members did, because a call to the
controller has 15 s of patience and takes no context. The demo now leaves the storm behind.

| From SIGTERM to exit, control members frozen, alternately | |
|---|---|
| Before | 15.1, 14.8, 14.9 s |
| After | 0.7, 0.7, 0.8 s |

That is on 16 cores of a 32-vCPU AMD EPYC VM, shared with other work. It is not known that the first runs had this cause: they also
had tens of gigabytes to delete, and the demo still does that before it exits.
