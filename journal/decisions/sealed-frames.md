# Sealing a frame once, and why it was removed

Every frame travels inside TLS again. [The patch](../patches/sealed-frames.patch) has the sealed frames and their tests, as they were at `6af071eb`.

**Problem.** `crypto/tls` cuts a payload into records of 16 KiB. The sender copied each byte into a record, and again into the buffer that gathers records into one system call. The receiver copied it into TLS's buffer, and out again into fresh memory. A profile of 300 KB files showed those copies as `memmove` under `writeRecordLocked`, `cork.Conn.Write` and `tls.Conn.Read`.

The project leaves encryption to libraries, so an exception had to gain 8% by itself.

## The design

TLS 1.3 still authenticates both ends and agrees on the secrets. Frames then go on the bare socket, under the standard library's AES-128-GCM. The patch's `doc.go` has the layout, and `seal.go` is all the cryptography.

| Danger | What prevents it |
|---|---|
| A nonce repeats | Each direction of each connection exports its own secret. The nonce counts the parts in 64 bits, and only the one writer has it. Bytes that were sealed are written, or the connection ends. |
| A key wears out | After 1 GiB or 4 million parts, both ends derive the next with HKDF. They count alike, so no message says so. |
| A frame is replayed, dropped or reordered | The nonce is never sent, so a part opens only in its own place. |
| A frame is reflected, or moved to another connection | It is under another key there. |
| A frame is cut short | No frame is passed on before its last tag has been checked. The end of a connection fails its calls, and means nothing else. |
| A length is altered | The header is sealed by itself. With one tag at the end, a larger length would make the reader take memory and wait, while heartbeats hid the stall. |
| A downgrade | ALPN chooses, inside the handshake. The other choice is TLS itself, which a peer of format 4 gets. |

`TestTamperingEndsTheConnection` does each of these to a real server. Its cases failed when the two directions shared a secret, and when the nonce stood still. `FuzzSealedFrames` found nothing in 327,000 inputs.

**Not sealed in place.** A blob goes to three holders and the cache at once, so its buffer must not change. The cipher reads it and writes into the connection's buffer, which is still one pass. It is opened in place, in the pooled buffer that it then lives in. Up to 8 KiB of it is copied first, since it arrives with the header.

**Leaving TLS.** `tls.Conn` reads ahead, and would swallow the start of a frame that followed the last record. So the server now sends its hello only after it has read the client's, and nothing more until it has a frame. A client of format 4 writes first anyway.

## What it gained

One program ran with and without the line that offers `sealedProtocol`, so both sides had pooled buffers. Six servers shared three cores of an AMD EPYC VM, with no cache, under `baton bench --size 300KB --workers 64`. Frames inside TLS are never written in place, which at full load is no loss.

| Load | Runs | CPU µs inside TLS | Sealed | Median gain of a pair of runs, and the range |
|---|---|---|---|---|
| 22% PUT, before the piece store reused its buffers | 6, side by side | 1,776 | 1,678 | 6% (0 to 13) |
| PUT alone, likewise | 6 | 3,551 | 3,484 | 3% (-2 to 14) |
| GET alone, likewise | 6 | 860 | 772 | 9% (-7 to 16) |
| 22% PUT, after that | 8, in turns | 1,576 | 1,458 | 11% (-2 to 22) |
| 22% PUT, at 02d0f3c9 | 12, in turns | 1,599 | 1,392 | 8% (-7 to 18) |
| 22% PUT, with the rest of this release | 16, in turns | 1,779 | 1,768 | 3% (-14 to 21) |
| The same, with both clusters on the same cores at once | 6 | 1,833 | 1,677 | 7% (3 to 11) |

The machines were busy, as the ranges show. The last row is the steadiest, since both sides met the same noise. So the gain is about 7%, and these runs do not show that it reaches 8%. In the profile, the copies that it removes were 4.5%.

A quiet 32-core machine then ran `10b35a49` with and without that line, in turns: six servers on four cores, 22% PUT, 10 s each.

| | CPU µs in each run | Median |
|---|---|---|
| Inside TLS | 1,948, 1,532, 1,596, 1,461, 1,436, 1,480 | 1,506 |
| Sealed | 1,544, 1,430, 1,421, 1,346, 1,338, 1,498 | 1,426 |

The medians differ by 5%, and the median pair by 7%. 
## The run that decided

The plan was fixed beforehand: twelve pairs of 30 s, and the seal stays if the median pair gains 8%. Four clusters of `6af071eb` ran at once on an idle 32-vCPU AMD EPYC VM, two of each kind, and swapped cores in each round.

    cmd/baton-lab/cpu-cost mix ./baton --cores 0-2 --load-cores 4-7 --seconds 30

| µs | Round 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Inside TLS | 2,544; 2,543 | 1,848; 1,797 | 1,750; 1,781 | 1,601; 1,603 | 1,622; 1,655 | 1,455; 1,445 |
| Sealed | 2,355; 2,195 | 1,716; 1,708 | 1,663; 1,663 | 1,522; 1,513 | 1,551; 1,492 | 1,323; 1,339 |
| Gain, % | 7.4; 13.7 | 7.1; 5.0 | 5.0; 6.6 | 4.9; 5.6 | 4.4; 9.8 | 9.1; 7.3 |

**The median is 6.9%, so the seal went**, and with it the second path for peers of format 4. The VM grew 1.7 times quicker during those four minutes, which is why only neighbours in time can be compared.

**What was saved of it.** The path inside TLS could not write in place, since `tls.Conn.Write` may block. Now TLS writes its records into the connection's buffer, and the outbox writes that buffer as it did the sealed frames. The copies remain.
With that, a cold coded GET cost 2, 3 and 6% more than sealed, in three runs side by side.

## While it was there

**Cost.** A small frame takes two seals and 32 bytes of tags, where a batch of them shared one record. That is about 0.7 µs for each call on a busy connection. An observer sees the same as before: the sizes and times of writes. `format4.go` kept the old path, in 80 lines.

**Not tried.** Kernel TLS has no library in Go, and needs a module that containers often lack.

**What went wrong.** `slices.Grow` clears the memory that it adds. For a snapshot of 65 MiB under the race detector that took 1.5 s, during which the writer could send no heartbeat, and the client took the server for dead.
