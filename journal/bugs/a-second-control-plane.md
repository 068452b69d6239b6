# Former members founded a second control plane (K64)

**Found by** a tester (a model). Two removed members started again with their old flags. While the member that both lists shared was down, they copied the config from the servers and served it. Files got 404, and listings showed other buckets.

**Cause.** The list of members was only in each member's own archive, so nothing that the servers had said that the list had changed.
The first fix had the config name the members, and the last 64 that were removed. That left the time between the new list's founding and the servers' fetching that version.

**Fix.** Before a changed list founds its epoch, every server that is not declared lost saves a note of the new and the removed members.

- A list with a removed member founds an epoch only from the archive of a present member, or once those are declared lost.
- A server takes nothing from a removed member, and sends it the note. A member that still runs leaves its epoch when it sees that.
- The new list's epoch leaps by a million, so it outranks one that the former members found at the same moment.

A server of 0.3.0 keeps no note.

**Cost.** A change of the list also needs each server to be able to write to its disk.

**Test.** `TestRemovedMembersFoundNothing`, `TestRemovedMembersReturnBesideAPresentOne`, `TestRemovedMembersFoundNothingBeforeAServerKnowsTheNewList`, `TestRunningMembersStopOnceTheyHearOfANewList`, `TestAServerTakesNoConfigFromRemovedMembers`.
