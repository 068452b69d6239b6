# A gateway for stock clients: a design, not yet built

Baton has no `baton gateway` yet. This entry is its design. No option below has been timed, so the reasons are
arguments from the code.

## The problem
A stock SDK waits for whichever server it is talking to. At f375ef6, twelve servers on one 32-core machine got 3,000
calls a second through `deploy/haproxy.cfg`. The longest wait was 141 ms when calm, and 12,085 ms in a storm with one
server paused for 12 s (medians of three runs of `baton demo --balancer`, with `--fault none` and `--fault pause`).
HAProxy [cannot leave a server in mid-write](a-call-that-waited-behind-haproxy.md), since the write might land twice.
The Go client can, by [a reservation](failing-over-every-write.md). A proxy would give that to every language.

## Who signs
| Option | Why not, or why |
|---|---|
| The gateway verifies, and signs again | It would hold the cluster's secret, on every application's machine. |
| It redirects to an owner | A signature covers the host, and a client cannot hedge. |
| **It passes the client's signature on** | Chosen. It keeps the Host, so one signature serves every attempt. |

## Sharing the Go client's logic
A copy would drift. Moving the engine to `client/shared` would export nearly all of the client, and separate nothing.
The two users differ only in who signs. So a call will be either the client's own or forwarded, and four places ask:

| The client's own call | A forwarded call |
|---|---|
| An unsigned request is signed | Never. A stranger would get the gateway's key, and a form looks unsigned too. |
| An old signature is renewed | Never. Anyone can name the gateway's key in a false signature. |
| A reservation is signed afresh | It bears the write's signature. |
| The rest of a download is signed afresh | The first request is repeated, with an unsigned Range, and the ETags are compared. If the client signed a Range, the bytes already passed on come again, and are dropped. |

## A reservation that cannot be taken for the write
| Option | Why not, or why |
|---|---|
| The gateway's key may reserve any file | Reservations test conditions and hold rivals back. That is a right to teams' files. |
| The write's head, with `Expect: 100-continue`, and a token in the 100 | A DELETE, a copy and an empty PUT have no body to withhold. The head is the write. |
| The write's head, with a header that says "only reserve" | f375ef6 refuses an unknown `X-Baton-` header. But a proxy that drops the header turns the request into a DELETE, or a PUT of nothing. |
| **`POST ?baton-reserve`, with the write's headers and signature** | Chosen. |

One more header gives the method and length that were signed. A server uses them to check the signature, and for
nothing else. Only the signature of a write counts, so a URL for reading reserves nothing. If the header is lost, or the
server is f375ef6, the signature does not match. If it did match, the request would still be a reservation.

**A refused reservation is not the write's answer.** A 403 may only mean an older server. A 412 may meet an SDK's retry
of a write that has landed, which a server recognises only in the write itself. So the gateway then sends the write to
one server, with the cluster's time and no reservation, and passes on that answer. This needs no new format. Its cost is
that a failed condition uploads its body, and that such a write cannot leave its server.

## Memory
A body can go to a second server only if the gateway still has it. A spool on disk would put teams' bytes on
applications' machines, and waiting for memory would let slow clients stall the rest. So bodies of up to 16 MiB, twice
the AWS CLI's parts, are held within one budget, which is taken in blocks as bytes arrive. Any other body is streamed
to one server, as the Go client sends a stream. Small downloads draw on the same budget.

## Doubt
The gateway answers as a server does: 503 if nothing has changed, and 500 if some attempt may have taken effect.

## Still to be decided
- **A key that reads only routes.** Today routes need the right to read the bucket. Opening them to any key would reveal
  buckets' names, so a key needs a new right.
- **A paused gateway.** Its client may give up and save again. If the gateway then wakes and reserves, the old write
  lands on top. Servers judge [that case](a-write-that-was-held-up.md) by their own sockets, which would show nothing.
  The gateway must tell them when the call reached it, and a reservation must honour that.
- **An SDK's retry after a 500** takes a new reservation, so "once" holds for a request, and not for the SDK's call.
- **Forms and DeleteObjects** name their keys in the body, and take no reservation. They would still wait for a paused server.
- **A signature lasts 15 minutes,** so a longer download could not be resumed.
- **Whether routing saves more CPU than the proxy costs.** That must be measured beside HAProxy.
