# A server and its copy both counted (K98)

**Found by** a tester (a model). A frozen server was started again elsewhere from a copy of its disk, and then woke, cut off together with a second owner. Both sides won one `If-None-Match: *`, and a write was lost.

**Cause.** A vouch assumed that the earlier process had ended, and nothing had fenced it.

**Fix.** That of [K30](a-vouch-for-a-disk-that-went-back.md). A vouch needs the earlier process's tip, which is locked until that has ended. The copy is in doubt, and serves only after a pull that has fenced both other owners, so the old process has no quorum left.

**Test.** `TestACopyOfAServerMakesNoSecondQuorum`.
