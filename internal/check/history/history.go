// Package history records what clients asked of a store and what they were told, and checks that against the store's
// promises. It does no I/O, reads no clock and is deterministic, so the simulator and the load generator share it.
package history

import (
	"slices"
	"sync"
	"time"
)

// Key names a file.
type Key struct{ Bucket, Name string }

func (k Key) String() string { return k.Bucket + "/" + k.Name }

// Value names the content of one put. No two puts of a key may share one.
type Value uint64

const (
	// Absent is what a read finds when there is no file. Every key starts so.
	Absent Value = 0
	// Garbled is what a read found if its bytes, size or ETag were not those of any put.
	Garbled Value = 1<<64 - 1
)

// Kind is what a client asked for.
type Kind uint8

// The kinds of Op.
const (
	Put Kind = iota
	Delete
	Get
	Head
	listed // what a Listing said about one key
)

// Condition guards a put or a delete.
type Condition uint8

// The conditions.
const (
	Always   Condition = iota
	IfAbsent           // If-None-Match: *
	IfMatch            // If-Match: the key holds Op.Match
)

// Outcome is what the client learned.
type Outcome uint8

// The outcomes.
const (
	// OK is an acknowledged write or an answered read. "No such key" is OK, with the value Absent.
	OK Outcome = iota
	// Unknown is a timeout or an error. Such a write may take effect at any time after it began, once, or never.
	Unknown
	// Refused is an error after which the write must never take effect.
	Refused
	// ConditionFailed says that the condition did not hold and nothing was written.
	ConditionFailed
	// Abandoned is an Unknown whose client closed its connection, and whose server had been told so by Op.End.
	// Such a write may still take effect later, but not after any write that began after its End.
	Abandoned
)

// Undecided reports whether the client never learned the outcome.
func (o Outcome) Undecided() bool { return o == Unknown || o == Abandoned }

// Op is one operation on one key. Each attempt of a plain S3 client is an Op of its own, with its own Value.
// A call through the routing client is one Op, however many attempts it made.
type Op struct {
	Key       Key
	Kind      Kind
	Condition Condition
	Match     Value
	// Value is what a put wrote or a read found.
	Value   Value
	Outcome Outcome
	// Version is the store's version of the value, as text that sorts in version order. It may be empty.
	Version string
	// Start and End come from one clock for the whole history. An op precedes another only if its End is strictly
	// below the other's Start, so a simulator in which time can stand still should add a counter to its readings.
	Start, End time.Duration
	// Trickled marks an upload that the client slowed down. Its duration is not held against the store.
	Trickled bool
}

// Listing is one answered page of a listing without a delimiter. It counts as a read of every key in its range.
type Listing struct {
	Bucket, Prefix string
	After          string // the range begins above this name
	Truncated      bool   // the range ends at the last entry
	Entries        []Entry
	Start, End     time.Duration
}

// Entry is one file in a Listing.
type Entry struct {
	Name  string
	Value Value
}

// History is a set of operations, added in any order. The zero History is empty and safe for concurrent use.
type History struct {
	keys sync.Map // Key to *keyLog

	mu       sync.Mutex
	listings []Listing
}

// event is an Op without pointers, so that millions of them cost the garbage collector nothing.
type event struct {
	start, end   time.Duration
	value, match Value
	version      uint32 // 1 + an index into keyLog.versions, or 0
	kind         Kind
	condition    Condition
	outcome      Outcome
	trickled     bool
}

func (e *event) writes() bool { return e.kind == Put || e.kind == Delete }

type keyLog struct {
	mu       sync.Mutex
	events   []event
	versions []string
}

// Add records an operation that has ended, or that the client gave up on.
func (h *History) Add(op Op) {
	found, ok := h.keys.Load(op.Key)
	if !ok {
		found, _ = h.keys.LoadOrStore(op.Key, new(keyLog))
	}
	if op.Kind == Delete {
		op.Value = Absent
	}
	log := found.(*keyLog)
	log.mu.Lock()
	defer log.mu.Unlock()
	log.events = append(log.events, event{
		start: op.Start, end: op.End, value: op.Value, match: op.Match, version: log.intern(op.Version),
		kind: op.Kind, condition: op.Condition, outcome: op.Outcome, trickled: op.Trickled,
	})
}

// intern looks only at the latest few versions: nearly every read returns one of those.
func (l *keyLog) intern(version string) uint32 {
	if version == "" {
		return 0
	}
	from := max(0, len(l.versions)-8)
	if i := slices.Index(l.versions[from:], version); i >= 0 {
		return uint32(from + i + 1)
	}
	l.versions = append(l.versions, version)
	return uint32(len(l.versions))
}

// AddListing records a page of a listing, and keeps its Entries.
func (h *History) AddListing(l Listing) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.listings = append(h.listings, l)
}
