# A write's decisions are one pure function

**Problem.** A write's rules were spread over 33 methods that also sent its messages, and outcomes travelled between them as errors. The package had 52 lines of unit tests, so only the simulator could show a rule wrong.
Five rounds that commit the winner again were written out separately, and differed: one took no turn, and the others kept their turn when they found no body.

**The design.** `decide` takes a `situation`, which is the attempt's state and a query's answer, and returns a `decision`. `pass` makes the query and carries the decision out.
`rewrite` is the one round for Amend, MarkLost, MarkBodyLost, Displace and a contested read. It takes a function that edits the winner.

| Option | Result |
|---|---|
| Ask the condition first, and pass its answer in | A Complete's condition reads another record, and must not be asked of the write's own value. Not built. |
| **The decision names the checks that come first** | Chosen. There are two: the condition, and the question about a forgotten delete. |
| One `Place` in the package's interface, for `Reserved`, `Since`, `Sight` and `Pulse` | Not built. It changes every caller, and no rule. |

**What it showed.** A write that is sent once and a late write had two rules for what they may replace. They are now one `place`. The flag `untried` was a function of the last answer, and is gone.
Lateness was read up to three times in a pass, and is now read once, when the answer comes.

**Cost.** 391 lines deleted and 554 added. The guess of 400 fewer lines was wrong: the new rule of late writes had already taken most of those, and the types need words.

**Test.** `TestAWritesDecisions` is the table. The mutants of the write now edit `decide.go` and `pass.go`.
