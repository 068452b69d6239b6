# A trail that proved too much

**Problem.** A late copy or large PUT goes on top of conditional writes only on proof that no plain write has come ([rule L5](late-writes-without-dates.md)).
One hole in that proof was known. Reading `coord/trail.go` for each step that was an inference found two more. A simulator script showed each undoing an acknowledged write.

| Hole | The inference | Now |
|---|---|---|
| Before format 5, a Complete beneath one swap passed for a swap. | 0.4.0 sets the bit that marks a Complete at random, so every unseen value was taken for a swap. | No unseen value is. The pulse must see each one, and paces itself for that. |
| The pulse saw a swap on one owner, which then lost to a plain save with a lower ballot. | Every origin below the trail's end was taken as proven. That holds for a value seen in time, since later writes count past it, and for no other. | The trail keeps the very origins that it has proven. |
| A delete was written and forgotten between two answers. | A handover and `grace` take more than a second. With `grace` at 1 ms the simulator needs 0.9 s. | Each query names the last answer's window as its highest floor, and the owners' marks refuse it (rule 7). |

## Options for the first

| Option | Result |
|---|---|
| No L5 before format 5 | Not built. A large PUT beside an autosave would starve for the whole upgrade. |
| Swaps carry a check value in their ballots | Not built. A ballot of 0.4.0 would match by chance, and swaps through old servers would still need the next option. |
| **The pulse sees every value** | Chosen. |

The last had been turned down, on the guess that it would refuse long calls throughout an upgrade. That guess forgot that the pulse can quicken.
It quarters its rest at each new value and lengthens it by a quarter otherwise, which settles at six queries for each swap.
In the simulator, copies beside a client that swaps without pause all succeed (`TestALongCopyOutlastsSwapsAtFormat4`).

**Cost.** During an upgrade, a long call that is over a second late gets 503 if two swaps fall between two of its queries. Its retry starts afresh.
A client that is still sending costs one more query at each handover. The change adds 45 lines, and no message or field.
