# A month of one minute

**Found by** a tester, which is a model: `prune --keep 1M` removed every snapshot older than a minute.

**Cause.** `typed.Duration` put its text in lower case.

**Fix.** Every typed duration refuses `M`, and `--keep` refuses `m` too, unless hours or seconds stand beside it.

**Cost.** Whoever meant minutes must write `min`.

**Test.** `TestAUnitThatCouldBeMonthsIsRefused`.
