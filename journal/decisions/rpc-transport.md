# Framed TLS between processes

Every S3 request makes two or more calls to other servers, so the cost of a call sets the cost of the store. An early echo test without TLS put framed TCP at 4 µs of CPU a call with 128 in flight,
a batched gRPC stream at 6 to 7, and unary gRPC at 35 to 46. Framing also lets a payload travel beside its message, uncopied. gRPC was not built into Baton.

## What was measured

`taskset -c 28,30 go test -run - -bench . -benchtime 0.4s ./internal/proto/rpc`, on a 32-vCPU AMD EPYC VM that other work shared, so runs differ by up to a factor of two.
The figures are CPU µs a call for both ends, as the median of three. Each variant is a change of a line or three, named in the first column, and none was committed.

| variant | query, 1 caller | query, 8 | query, 128 | 4 KiB, 8 | 300 KiB, 8 |
|---|---|---|---|---|---|
| first version | 44 | 7.5 | 6.2 | 17 | 612 |
| no `runtime.Gosched` before a write | 53 | 23 | 19 | 30 | 687 |
| no buffer under TLS for writes | 42 | 8.6 | 5.9 | 30 | 596 |
| a 256 KiB buffer under TLS for reads | 42 | 8.7 | 6.0 | 14 | 493 |
| a new goroutine for each request | 44 | 7.7 | 5.3 | 14 | 616 |

- **Yielding once before a write matters most.** A woken writer runs next, ahead of the goroutines that were about to give it more frames, so without the yield it writes them nearly one by one.
- **The write buffer under TLS** was meant for large chunks, which TLS writes 16 KiB at a time. It did nothing measurable for them, and halved the cost of small ones, whose header and payload are separate records.
- **Reading ahead** was kept, with the buffer borrowed only while a read has filled its space: a server among 1,000 can have 4,000 connections, and 256 KiB each would be 1 GiB.
  In five more runs, 300 KiB fell from 603 to 516 µs.
- **Reusing goroutines** gained nothing here, where the handler is empty. It stays because handlers must be bounded anyway. That it saves real handlers from growing a new stack is reasoning, not measurement.
- With 4 idle cores instead of 2, the same 128 callers cost 16 µs a call and went no faster. One connection is one pipeline, and more cores only add wake-ups.

## Silence

A heartbeat on every connection would cost a server among 1,000 some 16,000 writes a second (reasoned). So a server sends one only while a client may be waiting, and a client counts silence only while it is owed an answer.
A call that timed out still counts as owed: otherwise a stream of short timeouts hides a dead connection for as long as TCP backs off. Silence is counted in ticks, so a process that wakes from a pause does not drop its peers.

In a network namespace whose loopback dropped everything (`tc qdisc add dev lo root pfifo limit 0`) for 0.5, 1, 1.4, 3.3, 7.7 and 13.5 s, the first call got through 0.01, 0.04, 0.002, 0.55, 0.32 and 0.82 s after the heal.
That queue tells the sender of each drop, so TCP backs off less than across a real partition. Drops of over 1.6 s take the redial path either way.

## Found by the tests

- msgp's limit on arrays also applies to byte strings. A config snapshot over 1 MiB could not be decoded, which a test with a 65 MiB snapshot showed before any cluster was that large.
- Without `msgp.Skip` before decoding, a message of 8 bytes allocates 260 MB. `FuzzFrames` found nothing in 1.2 million inputs.
