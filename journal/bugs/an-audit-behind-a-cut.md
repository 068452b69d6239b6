# An audit failed behind a cut

**Found by** a developer (a model), as a cost of [passing calls on](../decisions/any-member-passes-a-call-on.md).

**How it showed.** A controller that reached no server never ended the audit that a holder wanted, so a lost file went unnamed.

**Cause.** The audit's calls went only straight to the servers.

**Fix.** Once no server has checked a page, the controller asks each member to pass the calls on. It keeps to the way that has worked. A member sends them only to an address in its config.

**Cost.** The first page waits 3 s for each server. An audit that no server can serve takes longer to fail.

**Tests.** `TestAWantedAuditRunsThoughTheControllerReachesNoServer`, and on processes `TestALostFileIsFoundThoughTheControllerReachesNoServer`.
