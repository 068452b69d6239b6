# Garbage that was dealt twice made refusals slow

**Found by** a reviewer (a model), who ran a scripted test on other seeds (B83, F3).

**How it showed.** On full disks beside one delete a second, a 507 took up to 3 s, against a promised 2. The test failed on 4 of 101 seeds.

**Causes.** A trace of the controller's deals showed two.

1. Owners report garbage for a moment after an older blob has taken its room. At each release, the next blob in line was dealt garbage that was gone, and each such deal bought it another 600 ms.
2. A blob that saw room on two holders left out the third, whose last word was a few milliseconds older. Three files then took the room of two, and the repair of their third copies took the next release.

**Fix.** Only a deal that has lasted 600 ms prolongs the wait, unless no garbage is left at all. A blob that has waited sends all three copies.

**A wrong guess.** We first thought that a new blob took the room between the report of the garbage's end and that of the room. A list of kept places changed no run by a nanosecond, and was dropped.

**Still open.** The controller deals garbage as if all groups shared it. On six servers, where they do not, a refusal was slow on 12 of 31 seeds.

**Cost.** After a wait, one body may go to a holder that refuses it.

**Tests.** `TestRefusalsArePromptBesideATrickleOfDeletes` passes on 151 seeds, with its limits unchanged. `TestRefusalsArePromptBesideATrickleOfDeletesOnSixServers` is expected to fail.

A later trace of such a run showed a blob that was dealt garbage for over a second, which then landed on holders of which no two had enough. So a fix needs the garbage of each holder in the reports, and the controller would still not know which group a writer will choose. It was not built.
