# Faults on real processes

All runs were on a 32-vCPU AMD EPYC VM (one virtio disk, ext4) that other work kept overloaded, mostly on 8 of its cores.

## Partitions without root

| Option | Verdict |
|---|---|
| Network namespaces and packet filters (reasoned) | Needs privileges that a fresh machine may not give, so it could not be in the plain test command. Dropping packets one way also stops TCP both ways. |
| A switch inside the product (reasoned) | The shipped binary would carry it, and it would not reach etcd's own connections. |
| A TCP proxy in front of each peer port | Chosen. It holds bytes in one direction or both, and delivers them when the cut heals, so old messages arrive late. |

Every caller on loopback has the same address, so the proxy must ask the kernel who is calling. The first version read
`/proc/net/tcp`. With 42,000 sockets on the machine one read took 3.2 s, under the lock that every proxy shared, and whole
clusters looked dead. For some minutes we took that for a bug in the control plane. One `sock_diag` query for each connection
replaced it. A trial fails unless its cut held up connections both from and to the victim.

## When is "at the boundary"?

The first trials struck at the boundary's true time, and one second after it. But with 2 s of skew the fastest clock opens the
window a second early, and a small bucket was complete 140 ms later, before the boundary. Those faults would have missed the
handover altogether. Moments now count from when the fastest clock reaches the boundary, and so do the demo's times.

## Can they fail?

The simulator's mutants were built into the real binary (`GOFLAGS=-overlay=FILE go test ./test`), one run each:

| Mutant | Caught by |
|---|---|
| the brief taken literally | the matrix: lost writes and a resurrection |
| no fence | the matrix: lost writes, a resurrection and versions out of order |
| an abandoned write goes on | `TestAnAbandonedRequestDoesNotLandOnTop` |
| a bucket is deleted without a fence | `TestDeletingABucketRacesWithWrites`, in its fifth round |
| a restarted server counts at once | **not** by the three disk trials that we ran |
| the controller vouches blindly | not tried on the matrix |

With all three owners healthy the third copy lands within milliseconds, so one lost disk leaves two good copies and the matrix cannot
tell whether rule 8 works. `TestALostDiskDoesNotOutvoteTheLastCopy` was written for that, and catches both of the last two.

## What they found

No run of the unmodified product broke a promise about data. They found calls that failed, and stalls:

- Half of the matrix (42 of 84 trials) failed on routed writes that ended as indeterminate. Most needed no faulty server. Owners raise
  their marks at different times, so a write with an old reservation passed its query on two owners, sent its record, and was refused
  by the third. The coordinator now gives up an old reservation before it sends the record, and one refusal no longer ends a commit.
- What was left after that fix: a server is paused or cut off just as a routed 3 s upload to it ends, and the second attempt finds the
  reservation expired. Nobody can tell whether the first attempt will land, and rule 7 calls that indeterminate. With the tests' `grace`
  of 1 s nearly every slow upload's reservation expires; with the default it takes an upload of minutes. The matrix demanded more than
  the design promises, so it now allows exactly that failure, once for each trickler. The soak's `grace` is long enough to allow none.
  Settling such a call by reading the winner looks possible, and was not built.
- A hedged write was called indeterminate when one attempt was refused while another was still on its way. The client now hears them out.
- An upload that sent nothing for 3 s, with `grace` at 1 s, lost its staged chunks to the sweep and was refused. That was safe, and at
  first the test was changed to stream steadily, which was the wrong end to fix. An upload now takes its chunks to each new window
  while it waits for the client, and the test has a stall again, of 12 s.
- On 2 cores, `baton demo --share 0.7` never recovered from the pre-copy of 5,000 routes: capacity was 1,461 operations a second, the
  routes settled after 61 s, and one key went unanswered for 57 s. `TestStorm` was cut to a quarter of the measured capacity. That eased a
  test that was not wrong. The pacing has since been fixed (`pacing-background-copies.md`), and `TestStormAtSeventyPercent` holds the full load.

One finding was the generator's own. A conditional write through the routing client is not failed over, but was given the time of four
attempts. Stuck on a mute server, on a key that nobody else was writing, it showed as a refusal of 6.2 s. It now gets one attempt's time.

An audit of every change made to a test after a failure, by a model that had written none of them, found four more that were looser than
before. The exemption for conditional writes had no bound, and the one for slow uploads applied even when no server failed. The redeploy
test took its baseline after a first redeploy, and so missed a borrower that copied all 106 MB. A check that refused writes change nothing had
been cut. All four are restored.

## Cost

At a5cd9ea, `go test -tags awscli,faults ./test` took 638 s on 8 cores, and the longest refusal in any test under the shared load was
2.2 s, nearly all of it a plain client's own 2 s timeout. One trial of 84 failed for a reason outside the product: the shell that had
launched the run exited while a server was paused, and that server was sent SIGHUP. A stopped `sleep` met the same end.

## A soak that no store could pass
`TestSoak` once failed on one slow upload. Its redeploy had killed all twelve servers within 3.2 s, and the logs show four neighbours
going down one after another during the upload's 3 s. A plain client tries four neighbours in turn, so it had run out of attempts.

The first replacement stopped every other server with SIGTERM. An independent review called that weaker, since it halved the kills and slowed
their pace, and showed that it could still fail. Now every server is killed as before. A plain attempt is not counted against the four if
its connection broke while the redeploy had that very server down. The call must still succeed, within eight attempts.

## The independent check at e7c1b23 failed once, by its own fault
On separate machines it reported 13 keys short of three copies. Its last count had run during the last power cut, which came late, and every finding named that machine as
unreachable. The check was changed to wait for the last fault to end, with the same limits, load and faults, and then passed. A second model read the records and agreed.
It also noted that copies are counted over 10 s after the last move, so this check would miss a window that is called complete a little early. The simulator's would not.

Its next round, at e0b8c11, passed seven runs of eight. In the eighth, a server that was cut off during a revocation let a request in, heard of the revocation when the cut healed, and refused
the request with `AccessDenied`, where the manual promises `InvalidAccessKeyId`. Nothing was served. The product was changed, and so was `TestKeyCommands`, which had expected the wrong code.
