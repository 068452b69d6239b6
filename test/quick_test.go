package test

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

// quickTests have small clusters and no limit on time, so they pass on two cores beside the other packages' tests.
func quickTests() []string {
	return []string{
		"TestMultipartCalls", "TestKeyCommands", "TestOneServersDomainHoldsOnAll", "TestSpecimensStillOpen", "TestRotIsNeverServed",
		"TestOneCopyIsNeverEnough", "TestALostDiskDoesNotOutvoteTheLastCopy", "TestDrainedServersCanBeDestroyed",
		"TestARestoreAndAMirrorOutOfBatonUndoNothing", "TestUpOutlivesAChildAndReopensItsCluster",
		"TestABackupRestoresEveryFileAndTeamExactly",
	}
}

// skipUnlessWanted leaves any other cluster to the build tag "faults", or to a run that names its tests.
func skipUnlessWanted(t *testing.T) {
	test, _, _ := strings.Cut(t.Name(), "/")
	if !fullMatrix && flag.Lookup("test.run").Value.String() == "" && !slices.Contains(quickTests(), test) {
		t.Skip("run it with -tags faults, or by name")
	}
}
