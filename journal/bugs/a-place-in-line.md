# Busy versioned keys lost their order

**Found by** testers (models): B61, B62, B115, and the scripts `stress/06`, `stress/07` and `users/05`.

**How it showed.** Saves of one versioned key got 503 when an owner paused, in a burst of 600, on slow disks, and beside removals of a version that had gone. A handover could stall the key for 250 ms.

**Causes, and their fixes** (rule V17):

| Cause | Fix |
|---|---|
| A wait in line made a save late. | It announces its ballot in time, and may follow any lower one. |
| All who waited behind a stalled turn shared one deadline. | Only the first in line runs out of time. |
| A route remembered 256 proposals, and then ended the turns of the first 128. | Lines hold 1,024 more. |
| A write that had to decide its winner went to the back. | It takes the next ballot. |
| A paused server's attempts each wasted a turn. | The latest attempt goes first, and its commit ends the others' turns. |
| In a handover, former owners held bids for reservations whose end they never hear of (B115). | They hold nothing. |
| A reservation that committed nothing kept its turn. | It is withdrawn. |
| Waits in line counted as slow queries, and put off hedging. | They count apart. |

**A failed attempt.** A new attempt ended the turns of its twins. That passed in the simulator, but a real gateway hedges nearly every save in a long line. Owners then disagreed on which twin lived, and at worst 39 of 600 saves succeeded.

**A collapse that this fix brought.** On an overloaded machine, the fault matrix showed saves waiting for 8 s. Clients left after 2 s and sent their saves again, and each save that had been left still cost a promise's sync. Such a save now leaves the line. `TestSavesWhoseClientsHaveLeftHoldNobodyUp`

**Cost.** One more round trip for a save that meets a rival. Saves beyond one in two syncs now wait, for up to 20 s. A save that is late is still refused if it loses its place: to a handover, or to a stall of over 250 ms in its own turn.

**Test.** `line_test.go` in the simulator, `TestNoCallOnABusyVersionedKeyStalls`, and the mutants `v17-*`.
