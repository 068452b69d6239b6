# Object lock from outside

Somebody who wrote none of it tried to make any path remove a locked version, weaken a lock or give a wrong answer, on real processes at 8a29df80. A model wrote the checks.
No path removed a version or its bytes before its lock's date. Five faults were found and fixed, each with a test that fails without its fix.

## What was promised

[The manual](../../docs/operate/versions.md#object-lock), rules [K1 to K5](../../docs/internals/versions.md#locks), and the guarantee that an abandoned write undoes no later one.

## The record under faults

Twenty clients saved mostly one key in each of three buckets, and raced holds, retentions, tags, reads, DELETE and DeleteObjects on the newest versions, with and without the bypass. Half of the calls went through gateways, one of them of 0.6.0.
Servers were paused and killed, control members were killed, and routes moved. Each version's calls had to be linearizable, beginning with the lock that it had asked for or its bucket's default. At the end every version was listed and read.

| Run | Versions | Not linearizable |
|---|---|---|
| 70 s, six servers | 3,193 | 3: the first fault below |
| 120 s with the fixes, and a renewal every 3 s | 4,312 | 0 |
| 60 s with the fixes, killing the standby's workers and servers too, and read at the standby after a switch | 2,579 | 0 |
| 30 s with no faults, before and after the fixes | 1,438 and 1,410 | 0 |

In each run the last read of 200 held versions was forged. The checker caught 197 to 200 removals, and 181 to 194 lifted holds. A call with no answer can explain either.

## What failed

| Fault | Cause |
|---|---|
| Through a gateway, a DeleteObjects said `AccessDenied` of a version that its other attempt removed, once the hold had been lifted | A lock's refusal was taken to hold for all attempts. |
| A primary went back to before its bucket had versioning. After `accept` the standby copied none of that bucket's writes, and its resolved time stopped for good. | It tried to make the bucket anew, which the locks refused. |
| A standby got `COMPLIANCE` until 2200, which nobody had set | It joined the mode of a retention that had ended with the date of one that it kept. |
| After a rollback, a restore did not name a current version that had lost its hold | It compared the locks of noncurrent versions only. |
| A mirror from Baton dropped every lock, and succeeded | Its check passed over Baton. |

The first fix has a cost. A hedged DeleteObjects that meets a lock gets 500 if one attempt has not answered, as with any other refusal. In the last run above, on cores that were saturated, that was 63 of about 2,300 removals. Before the fix it was none.

Much of that was another bug, which the random sequences then met on a healthy cluster. With three attempts under way, the gateway stopped waiting at the second answer, and took the third to be in doubt.
It now hears them all. With a hedge forced after 0.3 ms, 6 of 16 sequences with locks failed before that, and none of 32 after. The saturated run was not repeated.

## What held

| Crossing | What ran |
|---|---|
| Shared rounds | 36 clients made 7,412 saves of one key, through seven changes of the default. Each version had a default from during its call. |
| Abandoned calls | A lifting, a shortening, a removal or a change of tags went to a paused server or a gateway, and its client then locked the version: 312 times. Five locks were undone, all through a gateway whose connection stayed open and whose client waited only 0.3 s. That is the [known limit](../../docs/reference/guarantees.md#writes-that-their-clients-gave-up). |
| Links and forms | An added header, field or parameter gave no bypass, and set or lifted no lock. |
| Rules, quotas and uploads | Rules left the held versions among 1,200, and a held null version. A bucket over its quota took holds. Repeating, aborting or copying a completed upload harmed nothing. |
| Keys and sessions | Of six kinds of key and two sessions, only the admin's key had the bypass. Readers and no-destroy keys lifted no hold. |
| The AWS CLI and rewind | Uploads, copies and a rewind got the default, and `rb --force` removed no version. |
| The workers' calls | The root could use none at a primary. |
| The roll from 0.6.0 | Locks were refused until format 7. Old null versions then took holds, and an upload that had stayed open got the default. |
| A rotation, and clocks ten minutes ahead | No retention ended, even by being extended. |
| Restores | Whole, after `--teams`, by `--bucket`, and with `--only` after a salvage: every lock came back, and no version gained a default. |
| `rejoin` | Holds and an extension that only the old primary had stayed, also on null and noncurrent versions that the promoted site had removed. |

## What remains

- If the primary deletes a bucket in which the standby keeps a hold, the resolved time stops, and only a promotion lets anybody lift that hold.
- Of two retentions in force, a standby keeps the stronger mode and the later date, which can bind for longer than either. Keeping only one would lose the other when it ends, since nothing copies the key then.
- A locked version whose bytes are lost cannot be removed, so the audit fails until its lock ends, even once a restore has put a sound version above it.
- The calendar overlooks a jump of under a tick. With the clocks five minutes behind, a retention of 120 s ended as soon as they were put right, since its date had then passed. With 14 minutes it held. This has since been fixed: see rule K3.
- After a rollback to before a bucket had object lock, `--only` gets 400 for its locked files until `--teams` has run.

Not tried: power cuts, full disks, jumps of over 15 minutes, the Go client, and `baton import` but as part of a restore.
