package config

import (
	"slices"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple BucketCall

const (
	// CallsFormat is the format from which a config remembers when the latest calls on buckets began.
	CallsFormat format.Level = 4
	// keptCalls bounds how many it remembers.
	keptCalls = 1024
	// anyBucket is the Name of the entry that stands for all forgotten calls.
	anyBucket = 0
)

// BucketCall is a call that has set a bucket's CORS rules, or deleted it. One that began earlier must not land on it.
type BucketCall struct {
	Name  uint64 // a hash, so that a deleted bucket's name is not kept
	Began Time
}

// CallOn describes a call on the bucket of a name.
func CallOn(name string, began Time) BucketCall { return BucketCall{record.Hash(name), began} }

// Passed reports whether a call on the same bucket may have begun after this one, and no later than now, and taken effect.
// The next delta counts too. A date after now comes from clocks that were wrong, and says nothing.
func (c *Config) Passed(call BucketCall, now Time, next *Delta) bool {
	later := func(other BucketCall) bool {
		return (other.Name == call.Name || other.Name == anyBucket) && call.Began < other.Began && other.Began <= now
	}
	return slices.ContainsFunc(c.calls, later) || slices.ContainsFunc(next.Calls, later)
}

func (e *editor) noteCalls(calls []BucketCall) error {
	if len(calls) == 0 {
		return nil
	}
	e.calls = slices.Concat(e.calls, calls)
	for len(e.calls) > keptCalls {
		e.calls[1] = BucketCall{anyBucket, max(e.calls[0].Began, e.calls[1].Began)}
		e.calls = e.calls[1:]
	}
	return require(e.Format >= CallsFormat, "an older process would drop the calls from its snapshots")
}
