package wire

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple Gate Spent Ration BucketCount Attempt Shown

// Gate names one of a bucket's two limits.
type Gate struct {
	Bucket record.BucketID
	Bytes  bool // or else calls
}

// Limit carries a server's news to a banker, or a banker's to a server. It is from format 7.
type Limit struct {
	Spent   []Spent  `msg:",omitempty"`
	Rations []Ration `msg:",omitempty"`
	// For is how long the Rations hold.
	For time.Duration `msg:",omitempty"`
}

// Spent is what has happened at a gate on one server since its last news.
type Spent struct {
	Gate          Gate
	Asked, Passed int
	Amount        float32 // of calls or bytes. It is below zero after a refund.
}

// Ration says how every server is to keep a gate.
type Ration struct {
	Gate Gate
	// Pass is the share of those who ask that may pass.
	Pass float32
	// Debt is how many seconds the bucket is ahead of its limit.
	Debt float32
}

// Meter has one of its fields set. It is from format 7.
type Meter struct {
	// Keep hands counts to the server that is to store them.
	Keep []BucketCount `msg:",omitempty"`
	// Count hands an attempt to the server of its call's first.
	Count *Attempt `msg:",omitempty"`
	// Gather asks for the Counts that a server has of some buckets.
	Gather []record.BucketID `msg:",omitempty"`
	// Show is an operator's. It has the totals of some buckets brought up to date, and Shown.
	Show []string `msg:",omitempty"`
}

// MeterReply answers a Meter.
type MeterReply struct {
	Counts []BucketCount `msg:",omitempty"`
	// Shown lacks the buckets whose totals could not be read in time.
	Shown []Shown `msg:",omitempty"`
}

// BucketCount is what one boot of a server has served of a bucket.
type BucketCount struct {
	Bucket record.BucketID
	Count  record.BootCount
}

// Shown is a bucket's totals, as they are stored.
type Shown struct {
	Bucket string
	Totals record.Totals
}

// Attempt is one request that a server has served.
type Attempt struct {
	Bucket record.BucketID
	Served record.Totals
	// Charged is what it has cost under the bucket's limits.
	Charged config.Limit
	// Call is the same in all attempts of a call, or zero if its client makes only one.
	Call uint64
	// Follows says that its client has made another attempt before, and Vouched that the client is a gateway.
	Follows, Vouched bool
}
