# Listings, headers, copies and connections were charged to nobody

**Found by** testers (models), as `keys/04`, `keys/05`, `keys/09` and `stress/04`, and with a thousand ListBuckets and one team's slow clients. The fixer (a model) found a form's part headers and long queries by reading.

**How it showed.** Listings of tagged files, exports and strangers' slow forms took a process to three or four times its memory limit. Eight long copies shut out every download. One team could hold every connection.

**Cause.** Admission control weighs a call by its body, and these have none. A header was charged only until it was parsed. A copy kept a download's share for as long as its write took. Every signed request was safe from eviction.

**Fix.**
- An owner's answer to a listing ends at 1 MiB, or its share of that. The coordinator drops the headers that the listing does not show, and charges each file as it joins the page. A page that turns out heavy waits for one of a few places, and holds only its light one meanwhile, so no two wait for each other.
- Parsed headers are charged by their lines. A full pool closes the oldest stranger. To make newcomers wait would not do, since their headers are in memory already. Closing alone still let a gateway reach 1.5 times its limit, so the request is cancelled too, and counted until it has ended.
- Copies have a budget of their own, and give it up at each blob while others wait.
- A caller is protected only within its share.

**Cost.** A page of heavy files takes several rounds. A lone key gets `SlowDown` at 15 in 16 of the connections, where it used to wait at all of them. Copies' sources may take a 32nd of the memory beside downloads.

**Left.** A team with several keys has several shares. A bucket's routes are bounded for each call, and charged only a seat. [Passes and Completes](pages-passes-and-completes.md) were charged later.

**Tests.** `TestAListEndsAtSoManyBytes`, `TestAPageOfHeavyFilesIsWholeAndEachIsCharged`, `TestLargeDocumentsWaitForMemory`, `TestCopiesThatLastShutOutNoDownload`, `TestACopyGivesItsMemoryToThoseThatWait`, `TestStrangersLargeHeadersGiveWay`, `TestNoCallerKeepsEveryConnection`, `TestNoCallerKeepsAllTheRoomForHeaders`.
