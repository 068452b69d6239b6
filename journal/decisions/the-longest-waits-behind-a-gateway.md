# The longest waits behind a gateway

## The problem
Through [the gateway](a-gateway-for-stock-clients.md), no attempt should fail under one fault, and no wait should pass
250 ms. This runs the AWS CLI, boto3 and the JavaScript SDK with no retries, while an owner is paused, cut off, killed
and emptied in turn. It prints the longest wait of each call of the two SDKs:

    go test -tags awscli ./test -run StockClientsNotice -v -gateway-laps 3

Five servers, the gateway and the clients shared four cores of a busy machine, so the waits are only indicative. The
SDKs' conditional PUTs took 249 and 275 ms in two runs, and every other call under 210.

## A write waited for itself
A conditional write announces its ballot, and owners make later rounds wait 250 ms for it. If its server froze just
then, the second attempt waited that turn out. A wait of 354 ms that an earlier trial could not explain was not seen again.

| Option | Why not, or why |
|---|---|
| No wait for another attempt at the same write | Every hedge of a merely slow write would have its first attempt's commit refused. |
| **100 ms for such an attempt** | Chosen. In nine faults, the longest PUT then took 137 ms, and the longest call, a Complete, 194. |

Reading that code showed a second case, with no fault. A hedged reservation announces two ballots, and only one is
committed. The client's next conditional write waited 250 ms for the other. A commit now ends the turns of all its
write's reservations. No answer's safety depends on a turn.

## Three changes to the client
Their gains under load were not measured apart.

- **A small download is part of its attempt.** It had been read after the race was won, under a watchdog with its own
  probes, restarts and resumes. Now an attempt ends with the body's last byte, and the usual hedge covers it. That
  deleted the restart loop, and a mode of `download`.
- **The hedge delay follows the 98th percentile.** It had been the mean and four deviations, so by that formula one
  answer of 1 s put the next hedges off by 155 ms. Now any late answer adds a tenth. In calm runs on a quiet machine,
  1.2 to 1.9% of calls were hedged, against 0.9 to 2.8%.
- **A transfer that is idle probes its server,** even if that answers other calls. A server that is cut off from some of
  its peers does, and had held downloads for up to 20 s.

A part, a Complete or a large copy is still not hedged for being slow. It leaves a cut-off server once other calls have
overtaken that one, or it steps aside. That can take over 250 ms, so **the goal is missed for those calls**. In twelve
faults at 65f29d1a no attempt failed, but a Complete took 271 ms and a DeleteObjects 256. Every other call took at most
200. A DeleteObjects of a few keys is now hedged like any write. A Complete is not, since its attempts hinder each other.

A later run had four faults, on two cores of a busy machine. DeleteObjects took at most 142 ms, but a Complete took 342
and a part 304. By the code, such a call leaves a paused server only after 50 ms of silence, 50 ms for a probe, and four
times a witness's probe, and then does all of its work again. That was not traced. A small Complete could be hedged by
its own percentile, but two equal Completes beside a save can both get 500, so that must be mended first.

## When every server stalls
One storm on the busy machine had waits of 15 s and 704 failed attempts, and two repeats had none. I feared that late
writes kept each other late, and stopped all six servers for 2 s under 300 calls a second. The load recovered within
2 s, but the gateway had made 2,420 failovers: each call left its silent server for the next silent one, up to five.
Now a call moves to a silent server only as a hedge, within that budget. The same stall then caused 403 failovers, and
54 writes were refused as late instead of 85 (one run each; 22 to 35 with no gateway). The cause of that storm is unproven.

## A failure that was not ours
Once the CLI failed with `TLSV1_ALERT_DECODE_ERROR`, and I suspected the gateway's sockets. It is a race in Python 3.12.15:
four threads that call `set_alpn_protocols` and begin handshakes on one `SSLContext`, in memory, garbled 4 of 42,584
ClientHellos. Retries hide it from users. The test gives the CLI one thread.
