# Four mutants that got away

**Found by** CI's step of mutants, after a batch of fixes. None shows a fault of the product.

| Mutant | Why it passed | What changed |
|---|---|---|
| `client-resumes-any-version` | A resumed download now also compares its save. | It breaks both guards. |
| `v6-heir-unchecked` | A removal now also reads its heir's row again. | It breaks both guards. |
| `f2-config-after-the-logs` | Its script caught it on five seeds of eight, and had been reshuffled. | The script runs eight schedules. |
| `round-skips-its-turn` | Fifteen minutes of races no longer hid an outcome. That was not traced. | It is aimed at the test of turns on slow disks, where nearly every write then fails. |

**Cost.** Nothing now shows that a download's `If-Match`, or a removal's check of its head, is needed by itself, or that `TestWithNoStallAConditionalWriteLearnsItsOutcome` notices a round with no turn.
