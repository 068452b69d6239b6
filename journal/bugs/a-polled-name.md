# K91: a deleted name was never erased while a client polled it

**Found by** a tester (a model).

**How it showed.** A name that got a HEAD every 20 ms was on all three servers at twice `erase-within`, and `status` said nothing.

**Cause.** Each owner forgets tombstones on its own timer. A read that found one on the last owner alone wrote it back with a new stamp, so it needed another floor, where the same happened.

**Fix.** A tombstone that is stamped before the floor has been on every owner, so it counts as confirmed, unless an owner shows a file or the route is being restored from backups. Reads, listings and conditional writes share that rule.

**Cost.** None.

**Test.** `TestADeletedNameIsForgottenWhileItIsPolled`.
