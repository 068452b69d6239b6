# Failing over conditional writes, copies and parts

## The problem
The Go client sent only plain PUTs and DELETEs to a second server. Autosave is conditional, so a paused server held every save that it had been given until it woke.

## Making a conditional write take effect once
- **Send it again under the same call id.** Servers already know an SDK's retry that way. But a late first attempt lands again if its condition holds once more, as
  `If-None-Match: *` does after a delete. It can also land after the call was answered with 412. Not built.
- **Reserve a version, as a plain write does,** and replace only values below it. The announcement would hold rivals' rounds back for the whole upload, and a 412 would not be final
  until a round had shut out slower writes from below. Not built.
- **Reserve the value to be replaced.** Chosen. The reservation is a confirmed read, and the token has that value's origin. Origins never recur, so one attempt at most finds it.
  The coordinator's verdict on an overtaken write needed no new case: the origin takes the place of the first version sent. A failed condition now costs no upload.

What is hard is not "at most once", but telling the client which. An attempt that finds another value knows that no attempt took effect if the lineage reaches back to the reserved
value, or if no owner shows a promise made since the reservation. It then says so, and the client forgets the attempt on the paused server. The simulator's
conditional writes now reserve too, and the mutants `swap-replaces-any-value` and `swap-speaks-for-hidden-attempts` were caught by seeds 423 and 30.

**What is left.** A plain write has no lineage. If one follows a rival's round while an attempt is out on a silent server, the call waits 2 s and is indeterminate.
With 24 clients racing on 8 keys, a tenth of their writes plain deletes, and six pauses, that was 1 of 7,251 calls in one run and 4 of 5,885 in another.
One overloaded run with no fault had 3 failures in 3,570, whose cause we did not record.
A plain write could pass on the lineage that its query saw. That needs a field in every record, and was not built.

## The other calls
| Call | Its attempts share |
|---|---|
| A copy | A version and the source's origin. Otherwise two attempts could show different bytes under one version. |
| A copy onto itself, a Complete | The value to be replaced, since both are conditional writes already |
| A part | A version, under different names. One name would let an attempt replace bytes that a manifest points at. |
| Creating an upload | A version, from which the upload's id is made |

Over TLS the SDK wraps a body to add a trailing checksum, so no upload was ever hedged there. The client now computes the CRC32 first.
For any other body it hangs up on a silent server and lets the SDK retry. The first version did so for streams too, which the SDK cannot rewind. That would have failed
uploads to a server that was merely stopping, and has a test now.

## Leaving sooner
A large upload or a download left a silent server after 250 ms and a probe of 1 s. A shorter fixed time would take a slow link, or a client short of CPU, for a dead server.
So when a probe is 50 ms late the client probes a second server, and suspects the first once it has taken four times as long. Suspicion only allows a hedge, within the usual budget.
A download keeps its first server until the second has begun to answer, since the file may have been replaced.

**We held back the hedges of conditional writes, and that was wrong.** In a case of the fault matrix in which no server failed, a call of under 200 ms ended as indeterminate, and we blamed its second attempt.
A delay of a second let a reservation expire under `grace=1s`. With 250 ms (0655106) the first failure came back, and this time we read the server's log: one attempt had got a 500 by itself.
That was [a fault in the rounds](outcomes-lost-with-no-stall.md). With it mended, a conditional write is hedged like any other.

## Measured
Six servers on tmpfs, on a 32-vCPU AMD EPYC VM that other work kept overloaded. A throwaway program saved 400 files of 300 KB once a second each, with `If-Match`, through the SDK and the client, for 30 s.
Waits count from when a save was due. Each server in turn was paused (SIGSTOP) or cut off (SIGUSR2 to a build with `-tags inject`) for 2 s, every 5 s. The old and new code ran at the same time,
so compare within a row. No save failed. Each cell has the median, the p99.9 and the longest wait in ms, and the count over 1 s of 12,000.

| Fault | Load average | 2b4720e | New |
|---|---|---|---|
| None | 102 | 6.4; 18; 30; 0 | 7.8; 22; 40; 0 |
| | 113 | 20; 245; 341; 0 | 28; 292; 370; 0 |
| | 179 | 27; 645; 763; 0 | 38; 387; 470; 0 |
| Paused | 81 | 6.4; 1,603; 2,598; 21 | 7.7; 63; 93; 0 |
| | 142 | 54; 2,209; 3,143; 99 | 78; 430; 720; 0 |
| | 183 | 57; 2,466; 3,655; 175 | 84; 1,765; 2,174; 420 |
| Cut off | 120 | 13; 2,026; 2,186; 34 | 18; 221; 509; 0 |
| | 144 | 250; 2,832; 3,720; 460 | 367; 2,159; 2,344; 786 |
| | 168 | 100; 2,494; 3,766; 173 | 129; 1,244; 1,631; 29 |

In the quietest pair of runs a pause took the p99.9 from 22 to 63 ms, where it had gone from 18 to 1,603. That is 2.9 times calm, with six faults in the span, and the goal was 1.5.
The reservation adds a fifth to a half to the median. On a machine with no CPU to spare that cost more long waits than the failover saved, in two of the runs.
Loss of power was not measured: on one machine a killed server resets its connections, and a paused one is the nearest thing.

`baton bench --client routing --swappers 24` shows the same with one command, but its writers race, so their waits are mostly for each other.
`go test ./test -run TheGoClientTakes -v` checks the history under each fault.

## Details that the manual leaves out

These hold at format 7, and go with [reference/client.md](../../docs/reference/client.md).

If a plain PUT's body takes over 20 ms, the client reserves again at its end, so that the file is ordered after the writes that came meanwhile. It sends the body again if one came while the body was on the network.

These writes are handled differently:

| Write | What the client does |
|---|---|
| Its reservation has expired twice, it has taken over a minute, or its body cannot be read again | It sends the write once, to one server, which can hold it until the deadline if it pauses. The reservation outlasts handovers, and is renewed after the body. Such a PUT that is left in doubt ends no sooner than 1.05 s after its last byte. |
| Its body is not an `io.ReaderAt` and `io.Seeker`, or has a checksum other than CRC32 over TLS | It does not hedge. If the server falls silent or the reservation ends, it rewinds the body and sends it again, which uses none of the SDK's retries. |
| An abort, a DeleteObjects, a call on a bucket, or the CompleteMultipartUpload of a busy key | It sends the cluster's time in place of a reservation, by which a server knows a late call. One that is left in doubt takes at least 1.05 s, even if it is cancelled. |

These hold at format 7, and go with [internals/gateway.md](../../docs/internals/gateway.md).

A write's place has these special cases:

- A removal by version id undoes no save, so it takes a late reservation too.
- A server stores an upload's bytes while it waits for the reservation or date that follows them, unless the write has a condition or may exceed a quota.
- For a Go client's upload that is sent only once, a server may renew the reservation within 1 s of the last one that it got.
- A copy or slow upload should be dated at its end. So if its reservation is old and no other write has come, it takes a new ballot by a round.
