# K33: a write that was held up undid a later one

**Found by** an earlier developer (a model), who admitted it in the manual.

**How it showed.** A partition or a proxy hid that a client had gone, and its old PUT landed on a newer save or delete. A tester showed the same through the shipped nginx file, which misses some closes.

**Cause.** Only the closed connection told a server not to commit.

**Fix.** A write that has waited for over 100 ms since its last byte reached the machine is late. It keeps the version that it has announced, or is refused if the key's value dates from after its arrival.
A large body that the server has kept waiting dates from when that began, since its end may have lain in a buffer.
What remains is a plain client's request that is held back before it reaches a server's machine: nothing in it says precisely when it was sent.

**Cost.** A slow write to a busy key can get 503, or 409 if it has a condition.

**Test.** `TestAWriteThatWasHeldUpUndoesNoLaterOne`, `TestAWriteThatWasHeldUpHidesNoLaterOneThatIsUnderWay`, `TestABodyThatTheServerHasHeldUpDatesFromThen`.
