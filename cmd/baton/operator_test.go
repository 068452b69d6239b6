package main

import (
	"io"
	"strings"
	"testing"
)

// Mistakes in a command line are named before any cluster is looked for.
func TestOperatorCommandsRefuseBadArguments(t *testing.T) {
	t.Setenv("BATON_CLUSTER", "")
	for line, want := range map[string]string{
		"status":                      "name the cluster",
		"move":                        "say what to move",
		"move --routes 0":             "at least 1",
		"move --routes 2 --bucket b":  "cannot be combined",
		"move --routes 2 --replace 4": "1, 2 or 3",
		"move --from s1 --to s1":      "the same server",
		"move --bucket= --from s1":    "needs a name",
		"move --routes 2 --for 0s":    "more than 0s",
		"move --routes 2 --in -1s":    "between 0s and a year",
		"drain":                       "usage: baton",
		"drain s1 --in 10000h":        "between 0s and a year",
		"drain s1 --undo --dry-run":   "none of the others",
		"split a b":                   "usage: baton",
		"split b --at tomorrow":       "invalid argument",
		"rebalance --in 1s --at 2030-01-31T04:00:00Z": "cannot be combined",
		"rebalance now": "unknown command",
	} {
		root := rootCommand()
		root.SetArgs(strings.Fields(line))
		root.SetOut(io.Discard)
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("baton %s: got %v, want %q", line, err, want)
		}
	}
}
