# B1: an abandoned long copy undid later conditional writes

**Found by** testers (models). The script `leads/04` showed it for a removal of null too.

**How it showed.** A copy or large PUT whose client had left unseen replaced conditional writes that were acknowledged seconds later.

**Cause.** Rule L5 allowed that, so that such a call would not starve beside an autosave. With a hidden close, the two cases look the same.

**Fix.** A long call replaces only what it has seen in time. On a key that is saved with conditions, it takes the key's turn in time and holds it for up to 10 s, so `late/04` still passes. A reserved call holds its reservation's turn, which lets the Go client copy beside an autosave (`calls/07`).

**A failed attempt.** The turn was announced once. A bid could reach the third owner first, and its promise then passed the copy on 4 seeds of 12. The copy now announces a new ballot if it is still in time.

**Cost.** The key's conditional writes, and all its writes if it has versions, wait for up to 10 s, and a conditional one then gets 409 or 412. A call that takes longer is refused beside an autosave, and must go in parts. A long copy is also refused if a write that was held up since before it lands meanwhile, where it used to go on top.

**Test.** `TestALongCopyUndoesNoConditionalWrite`, `TestAnAbandonedLongCopyUndoesNothing`, `TestSwapsWaitForALongCopy`, and the mutants `l5-*`. `TestAVeryLongCopyOutlastsSwaps` shows the refusal.
