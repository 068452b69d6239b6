# A slow part was refused for its earlier sending

**Found by** seed 3888 of `TestCoding`, in which each coordinator goes by its own clock. With no fault, a part got 503 "held up", and the run stuck.

**Cause.** A part that has waited for over 100 ms yields to sendings that are dated after its arrival. An earlier one, dated by a clock that was ahead, seemed so.

**Fix.** A part lists its number's sendings as it begins. If it is not late by then, those came before it, whatever their dates.
At first the simulator's client had been made to retry instead, which eased a test that was not wrong. That is undone.

**Cost.** One listing for each part.

**Test.** `TestASlowPartIsNotRefusedForItsEarlierSending`.
