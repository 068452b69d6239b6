# Stand-ins that could not cover

**Found by** testers (models). Each bug let `status` show no risk, or name the wrong servers, before a second fault.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `standins/05`, `07` | A first stand-in needed no room, but a second fault copies the route to it, by a pull or by reads. | It is charged for the whole route, and later drafts count that promise. | `TestAStandInIsChargedForTheWholeRoute` |
| `standins/06` | Nothing reviewed a route when its stand-in filled up. | That counts as a change of presence. | `TestAStandInThatFillsUpIsReplaced` |
| `standins/02`, `leads/11` | Presence went by reports alone. | Reports name the peers that have not answered for 3 s. A server that two credible peers name is absent, and counts for no route in `status`. | `TestAServerThatItsPeersDoNotReachGetsAStandIn`, and its mutant |
| `standins/03` | Only memory knew that a boot had pulled a route, so an interim owner refused one that had not completed since. | The route's state names that boot. | `TestAnInterimOwnerServesWhatItsBootHadPulled`, and its mutant |
| `standins/08` | A loan never completes, so sound restarts earned a crash loop's probation. | With two owners restarted, the wait is 8 s at most. | `TestAPowerCutEndsTheProbationOfARouteOnLoan` |
| `standins/10` | Chores were dealt among the floor's owners, dead or not. | They are dealt among the settled window's, but for a lone stand-in. | `TestNoChoreIsLeftToAServerThatHasAStandIn` |
| `leads/18` | The status named only the owners of the consulted windows, and a salvage goes further back. | Both name every server that the salvaged route would wait for. | `TestASalvageNamesTheServerThatHadAStandIn` |

The tests in `internal/control` were seen to fail without their fixes.

A tester of these fixes found three gaps. The lifecycle's schedule still went by the floor's owners. `status` counted an unreached server towards the margin.
A second fault took away one of its two accusers, so it passed for sound again. It now stays unreached until nobody misses it (`TestTheStatusCountsOnNoServerThatItsPeersDoNotReach`).

That brought back `core/02`, in one run of two, as a tester found. With a cut between two zones, both sides blame each other. If one side's reports came first, the other was found unreached, and stayed so.
Its stand-ins then put two owners beyond its reach. Another tester found worse cases. A cut-off zone that noticed first, or new servers behind a firewall, had the sound servers lent out to themselves. Every route refused, and the last saves were lost with that zone.
An owner is now unreached only if both other owners miss it, in most of its routes, so one faulty owner of each can accuse nobody (`TestServersThatReachNobodyMakeNoSoundOneAbsent`). The first version of this fix let no accused fellow speak for it, and would not have mended those cases. The third zone reaches both sides, whichever reports first
(`TestNobodyStandsInForEitherSideOfACutBetweenTwoZones`, `TestAnUnreachedServerGetsItsRoutesBackOnceOneZoneReachesIt`). A redeploy that waits beside such a server names it (`TestARedeployNamesAServerThatItsPeersDoNotReach`).
A third tester found two more gaps. The count went by the owners once every plan has run, so a server beside a dead one had a single fellow, and one with a planned drain had none, and was not even pinged.
It now goes by the present owners, and a stand-in speaks for the one that is down (`TestAServerThatIsCutOffBesideADeadOneGetsStandIns`, `TestAServerWithAPlannedDrainGetsAStandInIfItIsCutOff`).
And groups that were opened without an unreached server were spread back onto it, until the bound on groups left no spare one. No slot moves to such a server now.
That was not enough: after a second fault those groups were closed as crowded, though no other had a quorum. Beside two dead servers of four only the frozen config had hidden that. They now stay open (`TestNoGroupMovesToAServerThatItsPeersDoNotReach`).
A cut between two zones [shows in the status](a-cut-that-status-did-not-show.md), though nobody stands in. Servers of 0.5.0 do not say whom they miss.
Asking every server to ping each suspect was turned down: a cut between large zones would have all ping all.

## Cost

- **Fewer stand-ins on disks that are crowded with small files.** `standins/05` and `07` pass because their routes stay exposed: no server there has room. The first fault is served as before.
- A restarted server writes each route's state once more.
- A draft that picks stand-ins walks all routes once.
- Each report counts silences, so an idle server now pings a peer that owes it an answer. A report has one more optional field, which older controllers pass over.
- Two owners that crash every 10 s or so now add a window at each round, where the wait used to double.

## Turned down

- **Leaving a tenth of every disk,** as replacement does. Above 90% no route would get a stand-in, however small. On such a disk stand-ins may promise half of what is free.
- **Starting the probation afresh once all three have pulled.** A crash loop that pulls each time would grow a loan's chain for good.
- **A majority of all servers as accusers.** In a large, quiet cluster only a server's fellow owners call it.

The first test of the full stand-in passed without the fix: the fake servers' progress had the route reviewed anyway.
