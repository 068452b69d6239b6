# A gateway went back to the deposed primary

**Found by** testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| A gateway had followed a promotion. The old primary returned, and the new one's servers were restarted. The gateway then served old files for good, and acknowledged saves that the primary never got. | The old site had most of its endpoints, or still named the new one as its source, from an earlier switch. | Routes and probes have the site's source and its reign. A client remembers the clusters that its own has replaced, and goes to one only if that has a later reign. |
| A gateway that listed both sites exited at its start, and a new Go client's first call got 403. | A standby judged a key, which it did not have yet, before it said that it serves nobody. It also gave the time to a write that takes no reservation, which then came to it. | It refuses all but workers' requests first, and answers a request for the time with 503. |
| Another team's signed download of a public file broke off if the file was saved again and its server died, though the version was kept. | Only a stranger's ticket could name its version, and the Go client had no ticket. | Any key that is still good can, while the file is public. The Go client asks for a ticket to a public file, and redeems it with its own key. |

**Cost.** If operators give up a promoted site, and go back to the old one without promoting it, they must restart gateways and Go clients. Sites that were promoted before format 6 have no reigns, so after a switch and a promotion back the client cannot tell which came last.

**Left open.** A client follows a cluster that was restored from a backup only with most of its endpoints. A drill is such a cluster too, with the same keys and the same source, and in a power cut it may be the only one that answers. Nothing that a client can ask tells the two apart.

**Tests.** `TestAClientGoesBackToADeposedPrimaryOnlyIfThatIsPromoted`, `TestAStandbyThatLacksAKeyFailsNoCallOfAClientThatListsBothSites` and `TestAnotherTeamsDownloadOfAPublicFileGoesOnWhileItsVersionIsKept`. `TestAClientFollowsOneEndpointToARestoredCluster` is expected to fail.
