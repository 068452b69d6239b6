# A late write starved on a busy key

**Found by** a tester (a model). [The fix for writes that were held up](a-write-that-was-held-up.md) brought it in.

**How it showed.** Four clients overwrote a key with plain PUTs, and syncs came to take 150 ms. Some PUTs hung for 20 s and got 503 or 500, while their rivals succeeded in 0.3 s. A pause of 0.15 s did the same.

**Cause.** A late write that hears of a later one runs a round. So does a plain write whose commit meets that round's promise. Either judged the key only once it had won a round.
But plain writes take no turns, and on a busy key one of them passed each ballot.

**Fix.** A plain write that loses a round goes by the record that it lost to (`afterLostRound`). If it has sent nothing, it yields as it would at its first query.
If it may have been sent, it reads the key, and succeeds if a confirmed value shows that it took effect or was replaced. Neither path commits the write's value, so neither can undo a later write.

**Cost.** One read after a round that was lost to a plain write. A late write still gets a prompt 503 if no concurrent write provably replaces it within five looks.

**Test.** `TestALateWriteThatPlainOnesKeepOvertakingSucceeds`, `TestARefusedCommitThatPlainWritesKeepOvertakingSucceeds`.
