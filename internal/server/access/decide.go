package access

import (
	"strings"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// This file has the one decision on what a key may do. It sends nothing, and reads no clock.

// Action is a kind of call. No key may take the zero Action, so a call cannot be served without naming one.
type Action uint8

// The actions.
const (
	// SignIn names no bucket. The call itself must show only the buckets that the key may Find.
	SignIn Action = iota + 1
	// Route shows which servers own a bucket.
	Route
	// Find shows only what clients ask before they use any file: that a bucket exists, its region and its versioning.
	Find
	// Download shows the bytes and headers of a file's current version. It is all that a policy can allow everybody.
	Download
	// Read shows all of a file. With no name it shows what concerns a whole bucket, or with no bucket all of them.
	Read
	// List shows the files whose names begin with a prefix.
	List
	// Write stores or deletes a file.
	Write
	// WriteSome begins a call whose files are not known yet. Each of them then needs Write.
	WriteSome
	// Administer creates, sets up or deletes a bucket.
	Administer
)

// ToDownload returns the action that reading a version needs. The zero version is the current one.
func ToDownload(version record.VersionRef) Action {
	if version.IsZero() {
		return Download
	}
	return Read
}

// Ask is what a call is about to do.
type Ask struct {
	Action Action
	Bucket *config.Bucket // nil if it does not exist
	Name   string         // a file's, or the prefix of a listing
}

// Decide returns nil if a key may do something at an instant of the cluster's time.
// It gives the same error for another team's bucket as for one that does not exist, so that names are not revealed.
func Decide(key *config.Key, now config.Time, ask Ask) error {
	if key.HasExpired(now) {
		return ErrExpired
	}
	right, needed, named := key.RightOn(ask.Bucket), config.Read, false
	switch ask.Action {
	case SignIn:
		needed = config.NoRight
	case Route:
		if key.ReadsRoutes {
			needed = config.NoRight
		}
	case Find:
	case Download:
		if ask.Bucket.Publishes(ask.Name) {
			return nil
		}
		named = true
	case Read, List:
		named = true
	case Write:
		needed, named = config.Write, true
	case WriteSome:
		needed = config.Write
	case Administer:
		needed = config.Admin
	default:
		return ErrDenied
	}
	switch {
	case right < needed:
		return ErrDenied
	case named && !strings.HasPrefix(ask.Name, key.Prefix):
		return ErrOutsidePrefix
	}
	return nil
}
