# Two sites' clocks and windows were compared

**Found by** testers (models).

**How it showed.** After a switch, a key's `X-Baton-Version` and sequencers sorted below its earlier ones. If the new primary's clocks were ahead, lifecycle rules deleted files early.
If they were behind, `Last-Modified` went back, and after a `rejoin` that site kept its stranded files and never resolved.

**Cause.** Each site counts its own windows and keeps its own time, while copies keep their source's dates. Versions began with the window. The calendar and the bound on shown dates went by the new site's time alone, and so did the date before which a rejoin lets files go.

**Fix.** Rule S10. A promotion begins a reign, which leads each version and sequencer. The standby carries its source's calendar. A promoted site may show dates up to 30 minutes past its promotion, which is all the skew under which workers can sign.
A release goes by the later of both times, and covers all that clients wrote at that site.

**Rejected.** Numbering the new site's windows past the source's needs the source's last windows, which a forced promotion lacks. Leading with the date fails once clocks are set back and a tombstone is forgotten. Having `switch` wait out the skew stops both sites for that long, and does nothing for `promote`.

**Cost.** Format 6. Versions and sequencers are longer after a promotion. Each promotion delays expiry by up to ten minutes, plus the time for which the source was away. Under skew, `Last-Modified` can be after `Date` for a while.
A key's order across a promotion from before format 6 is not mended.

**Test.** `TestAKeysOrderAndTheWayBackOutlastASiteThatIsBehind`, `TestThePromotedSitesClocksAgeNoFile`, `TestEachPromotionBeginsALaterReign`. The simulator has no mutant for S10.
