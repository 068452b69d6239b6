# A restore knew only the lost servers

**Found by** a developer (a model), who admitted it in the manual.

**How it showed.** After two lost zones, `backup restore` failed with a `cluster.json` that named only lost servers, though `salvage` and `audit` worked with it.

**Cause.** It used only the file's endpoints.

**Fix.** If nothing listens at any of those, and the file has the cluster's secret, `backup create` and `backup restore` ask the control plane for the servers that are up.

**Cost.** One connection to each endpoint at the start. With the whole cluster down, the command fails 15 s later.

**Test.** `TestABackupAndARestoreFindTheServersThatTheirFileDoesNotName`.
