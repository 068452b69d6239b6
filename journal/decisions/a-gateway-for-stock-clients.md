# A gateway for stock clients

## The problem
A stock SDK waits for whichever server it is talking to. At f375ef6, twelve servers on one 32-core machine got 3,000
calls a second through `deploy/haproxy.cfg`. The longest wait was 141 ms when calm, and 12,085 ms in a storm with one
server paused for 12 s (medians of three runs of `baton demo --balancer`, with `--fault none` and `--fault pause`).
HAProxy [cannot leave a server in mid-write](../bugs/a-call-that-waited-behind-haproxy.md), since the write might land twice.
The Go client can, by [a reservation](failing-over-every-write.md). `baton gateway` gives that to every language.

The options in this entry were judged by argument from the code, and not timed. Its [CPU](what-a-gateway-costs.md) and
its [waits](the-longest-waits-behind-a-gateway.md) have entries of their own.

## Who signs
| Option | Why not, or why |
|---|---|
| The gateway verifies, and signs again | It would hold the cluster's secret, on every application's machine. |
| It redirects to an owner | A signature covers the host, and a client cannot hedge. |
| **It passes the client's signature on** | Chosen. It keeps the Host, so one signature serves every attempt. |

Routes needed the right to read the bucket. Opening them to any key would reveal buckets' names, so a key got a new
right, `--gateway`, which goes with no other.

## Sharing the Go client's logic
A copy would drift. Moving the engine to `client/shared` would export nearly all of the client, and separate nothing.
The two users differ only in who signs. So a call is either the client's own, or has a `Sender`. The client never signs
such a call, nor renews its signature: anyone can name the gateway's key in a false one.

## A reservation that cannot be taken for the write
| Option | Why not, or why |
|---|---|
| The gateway's key may reserve any file | Reservations test conditions and hold rivals back. That is a right to teams' files. |
| The write's head, with `Expect: 100-continue`, and a token in the 100 | A DELETE, a copy and an empty PUT have no body to withhold. The head is the write. |
| The write's head, with a header that says "only reserve" | A proxy that drops the header turns the request into a DELETE, or a PUT of nothing. |
| **`POST ?baton-reserve`, with the write's headers and signature** | Chosen. |

One more header gives the method and length that were signed. Only the signature of a write counts, so a URL for reading
reserves nothing. If the header is lost, or the server is f375ef6, the signature does not match. The gateway then sends
the write to one server, with a date and no reservation.

Three mistakes were found by reading the first version again:

- **The gateway judged what kind of call it had.** It was about to resend calls on buckets, which are harmless twice.
  But a gateway that lacks a `--domain` reads `PUT /key` on `bucket.domain` as such a call. Now it asks for every write,
  and the server says whether the write gets a token, needs none, or must go to one server.
- **A reservation hid an SDK's retry.** A server knows the retry of a conditional write by an id that it derives from
  the call's name and content. A reserved write had a random id instead, so a retry got 412 for its own write. A gateway's
  token now keeps the derived id. Other tokens do not, since their attempts may have different names.
- **A form lost its date.** Its fields replace its headers, and took `X-Baton-Time` with them.

## A write that the gateway holds back
A paused gateway's client may give up unseen, and save again. If the gateway then wakes and reserves, the old write lands
on top. The same happens if the server that was asked for the reservation is the one that pauses.

| Option | Why not, or why |
|---|---|
| Ask the socket whether the client has closed it | The first version. A balancer or a full buffer hides a close. |
| Tell the server how long the call has waited, and let it judge the reservation | The network between the two can hold that request too, so it would rest on two clocks. |
| Refuse every write that is late | One pause would fail writes that have no rival. |
| **Use a reservation only if it comes back in time. Otherwise date the write from its arrival** | Chosen, as rule L7. The first half needs one monotonic clock. The second reuses L1 to L6. |

The servers' ways of asking the kernel when a request came moved to `sys/arrival`, which both now use.

## Bodies
A spool on disk would put teams' bytes on applications' machines, and waiting for memory would let slow clients stall
the rest. The first version read a body whole, and then reserved and sent it. That had three faults: a stranger could
fill the budget, a presigned URL that expired during a slow upload was refused, and a part crossed two links in turn.

Now the reservation comes first, and doubles as the check of the signature. The body is then passed on as it arrives,
and kept meanwhile. A second attempt reads what is kept, and goes on from the client. There is no goroutine for that:
whichever attempt is ahead reads the socket. One rule shares the budget, taken from packet switches: a bucket may hold
no more than it leaves free.

A reservation from before the body has a price: any conditional write of the key ends it. A large PUT or copy beside
an autosave would then starve, where a plain client's has a pulse (rule L5). So a server gives no reservation to a write
of over 1 MiB within a minute of a conditional write, and a large write whose reservation has ended takes no second one.
Such a write stays with one server.

## Calls that name their keys in the body
- **A form** is reserved by its first 32 KiB, in which its fields must end. The gateway parses nothing.
- **DeleteObjects** gets a ballot for each key, all compressed into one token. Sending it twice with one date was
  rejected: a second attempt could delete a save that followed the first. So was splitting it into DELETEs, which the
  gateway cannot sign. One with ETags gets no reservation, since one attempt's refusal would not hold for the others.
- **An Abort and a call on a bucket** need no token. After a second attempt on a bucket, the gateway waits out the first
  one's date, so that the client's next call cannot be undone.

## Resuming a download
| Option | Why not, or why |
|---|---|
| Repeat the client's request | The first version. It fails once the signature has expired, and reads a signed Range again from its start. |
| The server judges the signature as of the first request | Whoever has a URL could use it after its expiry. |
| **A ticket, good only with a gateway's key, for the same bytes of the same content** | Chosen. The gateway gains only bytes that were passing through it, and the client nothing. It deleted the 45 lines of the first way. |

## What a close reading found

A reviewer (a model) read the code after the fault tests had passed.

- **A held-back body looked fresh until its first read**, and the gateway judges a reservation before it reads. The tests' bodies fitted into a socket, where the kernel's date hid this. `TestABodyThatWasHeldUpIsLateBeforeItsFirstRead`
- **The reservation of a call on a bucket needed only a valid key**, and its answer showed whether the bucket existed. That operation is outside the table over which the tests of rights range. `TestAReservationDoesNotTellAStrangerThatABucketExists`
- **A server's pulse could not see a gateway's pause**, and a dated upload was late while its client was still sending. [Both are fixed](a-pause-in-mid-body.md).

## Details that the manual leaves out

These hold at format 7, and go with [operate/gateway.md](../../docs/operate/gateway.md).

To send a body again, a gateway must keep it. It uses an eighth of its memory limit for that, 1 GiB at most, and one bucket gets up to half. The limit is `GOMEMLIMIT`, or else 80% of its cgroup's or machine's memory. Downloads and uploads' copies take a quarter as much again. No call waits for memory.

It takes one connection for each 256 KiB of its limit, and 8,192 at most. When it is full, it closes idle and unauthenticated ones.
