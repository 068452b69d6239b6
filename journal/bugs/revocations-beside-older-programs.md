# A revocation misjudged a change of address during an upgrade (open)

**Found by** a tester (a model), 2 of 2 each. It succeeded while a displaced process of 0.3.0 took the key. And it failed for one dead server of 0.3.0, after another had changed its address.

**Cause.** The verdict asks only the present boots for their program, and then counts any change of address, however well known.

**Fix.** None has been tried.

**Test.** `TestADisplacedProcessOfAnOlderProgramMayGoOnTakingKeys` and `TestALoneServerOfAnOlderProgramIsNotMostAfterAnotherHasMoved` are expected to fail.
