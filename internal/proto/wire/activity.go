package wire

import (
	"time"

	"baton.example/baton/internal/proto/config"
)

//msgp:vartuple Load PeerCalls Step

// Timings are what a server has measured in the last few seconds. They are only shown to operators, and decide nothing.
type Timings struct {
	// Late is how long its timers were overdue, which is time in which the process did not run.
	Late time.Duration
	// RoundTrips are those of its probes to the few servers that it watches.
	RoundTrips []RoundTrip
	// Syncs has each disk that has lately been synced.
	Syncs []DiskSync
}

// RoundTrip is how long a server takes to answer a request that needs no work.
type RoundTrip struct {
	To   config.ServerID
	Took time.Duration
}

// DiskSync is how long even the quickest syncs of a disk take.
type DiskSync struct {
	Dir string
	// First is set for the disk that has the records, which is often of a faster kind than the others.
	First bool
	Took  time.Duration
}

// Activity is an operator's question about the S3 calls that a server answers. A program before format 7 refuses it.
type Activity struct {
	// Tap, if zero, asks for the slowest recent calls and the refusals. Any other number names a tap, which the
	// first request opens. Each later one gets what has passed since the one before.
	Tap uint64
	// Lease is how long the tap stays open after this request. Zero closes it.
	Lease time.Duration
	// Counts has the tap count the calls, and not list them.
	Counts bool
	// Keys allows files' keys in the answer.
	Keys bool
	// Bucket and Over, if set, pick the calls to list. Most bounds how many are.
	Bucket string
	Over   time.Duration
	Most   int
}

// ActivityReply answers an Activity.
type ActivityReply struct {
	// Span is the time that a tap's answer covers. It is zero if the request has opened the tap.
	Span time.Duration
	// Calls are listed in no order, and Omitted counts those for which a tap had no room.
	Calls   []TracedCall
	Omitted int
	// All counts every call. Buckets and Keys have only the busiest.
	All           Load
	Buckets, Keys []Load
	Peers         []PeerCalls
	Timings       *Timings
}

// Load counts the calls on a bucket, or on one of its keys.
type Load struct {
	Bucket, Key           string
	Calls, Bytes, Refused int64
	// Waits counts the calls by WaitBound.
	Waits [waitClasses]uint32
}

// PeerCalls are the calls of one errand that a server has made to another.
type PeerCalls struct {
	To     config.ServerID
	Errand uint8
	Calls  int64
	Took   time.Duration // in all
}

// TracedCall is the account of one S3 call.
type TracedCall struct {
	Began                  config.Time
	Server                 string `msg:"-"` // set by whoever has asked
	RequestID, TraceParent string
	Operation, Bucket, Key string
	Status                 int
	Code                   string // S3's, if the answer is an error
	// Abandoned says that the caller had hung up before the answer.
	Abandoned bool
	// Wait is the time until the answer began, which the Steps share out.
	Wait      time.Duration
	Steps     []Step
	WaitedFor []string // servers' names
	Session   string   // the caller's name for itself, which is shown only with Key
}

// Step is a part of a call's wait.
type Step struct {
	Name string
	Took time.Duration
}
