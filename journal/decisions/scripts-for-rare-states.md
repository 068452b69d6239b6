# Mutants that seeds do not catch

## The problem
Twelve mutants were marked as survivors, and the runner skipped them. Eight had no test of any kind, and three of those broke the code
that deletes bytes. The docs named a scripted test for each of the other four, but nothing ran those tests against their mutants.
When we did, one passed: `cursor-survives-rollback`. Its test rolled a log back and scanned it at once, so the cursor lay past the end
of the log, and even the broken check saw that. The case that matters is a log that has grown past the cursor again.

## Options
| Option | Outcome |
|---|---|
| Steer the storm further | Not tried. Each case needs four to six things in order, and every bias moves the odds of the other mutants. |
| Unit tests on a store filled by hand | Not built. They assert what the code does, not what goes wrong without it, and they can set up states that never occur. |
| Scripts on the whole cluster that only block requests | Chosen. Real writes make the state, and the simulation's own checks judge it. |

A script takes about 0.1 s. None names a counter, and all still caught their mutants after counters came to follow the cluster's time.
`go test ./internal/check/sim -tags mutants -run ScriptedMutants -v` took 64 s for 20 mutants on 8 cores of a 32-vCPU AMD EPYC VM
(shared with other work). That is nearly all compiling.

Each mutant also gives a pattern for the failure. Without it, a script that merely gets stuck under the mutant would count as a catch.

## What each rule is for
None of the eight was equivalent.

| Mutant | The state that shows it |
|---|---|
| `confirmed-by-any-window` | A continuing owner pulls a lone record late. Now two old owners show it, but only one new owner. |
| `promises-not-pulled` | A conditional write's lone record surfaces after readers have seen a later value than the one that it tested. |
| `write-back-record-only` | The write-back lands after the floor has risen, and the old owners have dropped the bytes. |
| `no-barrier` | Two owners finish before the third has pulled a lone record. |
| `superseded-by-a-lone-record` | A file has two copies, and one is on a former owner with a lone record that the pulls missed. |
| `sweep-unconfirmed` | The same after a floor has passed the blob. |
| `drop-by-version` | A round commits the old value above a lone record. The owner decides to drop that record's blob, the writer stages it again, and then the drop runs. |
| `claim-released-under-a-rival` | A second Complete fails and frees the claim. The first writes the file, and an Abort then succeeds. |

`sweep-unconfirmed` shows why seeds could not have caught it. A blob that the floor has passed has three copies. We found no way for two
owners to drop theirs, since a pull hears two of the three and so spreads one of their lone records. The mutant loses one copy of three,
which breaks no promise about a single fault. Its script checks the copy itself.

## Wrong guesses
Of the first eight scripts, three passed with their mutants and three failed without them. A script proves nothing until both runs have been made.

- **A lone record stays lone.** An owner whose old blob has come loose reads the key before it drops the blob, and that read writes the record back.
  Scripts must use inline bodies, or block that owner's queries.
- **Two reads in a row are ordered.** A script began its second read in the same event in which the first ended. The history checker rightly
  took them for concurrent, and accepted a conditional write that had passed the wrong value.
- **Dropping the blob is enough for `drop-by-version`.** The writer stages again before it proposes again, which undoes an early drop.
  The harm needs the owner's answer to arrive between that staging and the commit.
