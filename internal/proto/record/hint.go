package record

import (
	"slices"
	"strings"
)

//msgp:vartuple Hint Scope

// Hint is a line of a change log, as the change feed sees it: one server has stored this record of a file.
// The record may never be confirmed, so only a read of the key says what has changed (rule F3).
type Hint struct {
	Key    Key
	Ballot Ballot
	Stamp  WindowNum
}

// Scope is the files whose changes a consumer follows. The zero Scope is all of them.
type Scope struct {
	// Only limits it to Buckets, which are in order.
	Only    bool
	Buckets []BucketID
	// Parts, if not zero, limits it to the buckets whose id modulo Parts is Part.
	Part, Parts uint32
	Prefix      string
}

// HasBucket reports whether some of a bucket's files are in the scope.
func (s *Scope) HasBucket(id BucketID) bool {
	_, listed := slices.BinarySearch(s.Buckets, id)
	return (listed || !s.Only) && (s.Parts == 0 || id%BucketID(s.Parts) == BucketID(s.Part))
}

// Has reports whether a key is that of a file in the scope.
func (s *Scope) Has(k Key) bool {
	return s.HasBucket(k.Bucket) && !Internal(k.Name) && strings.HasPrefix(k.Name, s.Prefix)
}
