# Clocks that stayed ahead for a week reached a rule's date

**Found by** a developer (a model), who left it open when [jumps stopped ageing files](rules-that-outlived-their-removal.md).

**How it showed.** Most servers' clocks jump a year ahead, and stay there. Seven days later, a rule whose `Date` is months away deletes its files.

**Cause.** The calendar believed a jump that had stood for seven days. Otherwise a cluster that was born with slow clocks would never have reached a date.

**Fix.** A bucket notes the cluster's time, less the calendar's count, whenever rules with a `Date` are put or imported. The date must be reached by counting from there, as well as by the old rule.
The call that puts the rules is signed with its client's time, so a second clock vouches for that moment. Putting them again mends a cluster that was born with slow clocks. A standby gets the offset with the bucket's options.

**Tests.** `TestAJumpThatLastsAWeekReachesNoDate`, `TestADateIsReachedByCountingWhileClocksStayAhead` and `TestARuleThatIsPutAgainGoesByClocksThatHaveJumped`.

**A regression.** A tester (a model) found that such a rule stalled a standby that still ran 0.5.0. Its controller dropped the offset, so the workers found a difference for ever. A rule's spelling is as new. Workers now send neither to a standby of format 5, and compare again once it is upgraded. `TestAStandbyOfFormat5IsSentNoPartOfARuleThatItCannotKeep`

**Cost.** One more field in the options of format 6. Time without a controller now delays a `Date`, as it delays `Days`, until the rules are put again.

**Limit.** Rules that are put while the servers' and the client's clocks are all ahead go by those clocks after seven days. That looks the same as clocks that have been set right.
