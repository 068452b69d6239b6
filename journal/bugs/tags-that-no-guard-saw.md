# Acknowledged tags were lost, or went back

**Found by** testers (models), with the scripts below.

| Script | How it showed | Fix |
|---|---|---|
| `record/01`, `gateway/07` | A change of tags got 200 and stored nothing, since an abandoned change or a late attempt at the PUT came first. | T1: none succeeds unseen beneath an earlier call. It goes on if it is in time, and is refused otherwise. |
| `standins/04` | An abandoned PUT or DELETE replaced a file that was tagged seconds later. | T4: a late or reserved write checks the tags' ballot. |
| `leads/22` | A removal made a version current with its old tags, after readers had seen the new ones. | T3: a head carries the row, so both change in one step. |
| `gateway/04`, `leads/30` | A copy undid tags, or took later ones. | [Its source's tags are pinned](names-that-proved-sameness.md). |

**Cause.** A change of tags keeps the origin, by which every guard went.

**Not used.** A new origin for each change. A file without versions would need a new stored field, and reclaiming goes by origins too. Every write passes one decision before it replaces anything, so one check there does the same, also before format 6.

**Cost.** A change of tags that meets another write gets 503 if it is late, and 500 if its own commit was in doubt. It expires the key's earlier reservations.

**Left.** The tags of an old version can show and go again if their call's head reaches one owner and loses. [Removals](a-late-removal-destroyed-tags.md) got a rule later.

**Test.** `tags_test.go` in the simulator, and the mutants `t1-*` to `t4-*`.
