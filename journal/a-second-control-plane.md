# Former members founded a second control plane (K64)

**Found by** a tester (a model). Two removed members started again with their old flags. While the member that both lists shared was down, they copied the config from the servers and served it. Files got 404, and listings showed other buckets.

**Cause.** The list of members was only in each member's own archive, so nothing that the servers had said that the list had changed.

**Fix.** From format 4 the config names the members, and the last 64 that were removed. A list with a removed member founds an epoch only from the archive of a present member, or once those are declared lost. The founder of a changed list has every server fetch that version at once.

Former members that start in the moment between the new list's founding and that fetch, while no shared member answers, are not stopped by this.

**Test.** `TestRemovedMembersFoundNothing`, `TestRemovedMembersReturnBesideAPresentOne`. `TestRemovedMembersFoundNothingBeforeAServerKnowsTheNewList` shows what is left.
