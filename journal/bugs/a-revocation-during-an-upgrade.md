# A revocation was confirmed while servers of 0.3.0 took the key

**Found by** a tester (a model). The members had been upgraded, and two of five old servers were cut off together. `baton key revoke` said that the key had lapsed there, but it went on working.

**Cause.** The verdict assumed that a minority stops taking keys after 20 s. A server of 0.3.0 [goes on while any other answers it](a-revoked-key-in-a-partition.md).

**Fix.** If a server that is away last booted with a program that does not speak format 4, any two that are away may go on, and the command fails.

**Cost.** Until the servers are upgraded, the command fails while two are down and one of them is old. The key is revoked all the same. No format or message changes.

**Test.** `TestServersThatMayGoOnTakingKeys`.
