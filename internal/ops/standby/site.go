// Package standby keeps a second cluster current from the change feed of a first, and hands the work from one to the
// other. docs/internals/standby.md has its rules, S1 to S10.
package standby

import (
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/sys/secret"
)

// Site is one of the two clusters.
type Site struct {
	// Name is for messages: the cluster file, as the operator has typed it.
	Name   string
	Store  *remote.Store
	Admin  *admin.Client
	Secret secret.Secret
}

// Pair is a source and its standby.
type Pair struct{ From, To *Site }
