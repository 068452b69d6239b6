# A panic under a lock could hang its process

**Found by** a mutant that never ended, in [an earlier run](../decisions/a-boot-that-died-unheard.md#a-panic-that-hung). Only that one path had been mended.

**How it showed.** The panic printed nothing, and the disk hung.

**Cause.** A lock whose release is not deferred stays held while the panic runs the deferred calls, and one of those wants it. In an S3 handler net/http recovers, and the lock stays held for good. A search of the syntax found 95 such sections that call something, and some 85 deferred calls in the servers and members.

**Fix.** To rewrite those would leave the next one open. So servers and members look at a profile of their goroutines every 10 s. A goroutine that stays in one place within a panic for three looks ends the process, with its stack in the log. For two minutes after a handler's panic, so does one that waits for a mutex. To exit at every handler's panic was turned down: one bad request could then end every server in turn.

**Cost.** One profile every 10 s. Such a hang lasts up to 40 s, and the log has the panic's place but not its message. A gateway is not watched, since it waits for clients under a lock.

**Tests.** `TestAPanicThatWaitsForItsOwnLockIsFound`, `TestALockIsSuspectedOnlyAfterAHandlersPanic`.
