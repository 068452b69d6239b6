// Package wire defines the messages that servers and control members exchange, and the network that carries them.
//
// A message is immutable once sent, and so is all that it points to: a local call and a slow third copy share it.
package wire

import (
	"errors"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
	"baton.example/baton/internal/sys/turns"
)

//go:generate go tool codecgen -file . -d "limit arrays:134217728 maps:64"
//msgp:ignore Handler Network
//msgp:vartuple Sender
//msgp:replace pace.Throttle with:uint8

// Handler answers a request. It runs as a task of its own and may block, unless the kind is Prompt.
// It borrows the request's Payload until it returns, and gives the reply's Payload to its caller.
type Handler func(*Request) *Reply

// Network carries requests. It may lose, delay, reorder and repeat them.
type Network interface {
	// Send never blocks. It calls done exactly once, within the timeout, perhaps before it returns. done must not block.
	// After an error the request may still take effect.
	//
	// Send borrows the request's Payload: the network keeps a reference of its own, which may outlast the call.
	// The reply's Payload is given to done.
	Send(address string, req *Request, timeout time.Duration, done func(*Reply, error))
}

// ErrTimeout is the error of a request that got no answer in time.
var ErrTimeout = errors.New("no answer in time")

// Call sends a request and waits for its answer.
func Call(rt env.Runtime, net Network, address string, req *Request, timeout time.Duration) (reply *Reply, err error) {
	answered := rt.NewSignal()
	net.Send(address, req, timeout, func(r *Reply, e error) {
		reply, err = r, e
		answered.Notify()
	})
	answered.Wait(env.Forever)
	return reply, err
}

// Sender says who sent a message and how far it has come. Control members and operators leave it zero.
type Sender struct {
	Server   config.ServerID
	Boot     config.Version
	Config   config.Version
	Log      record.Position
	Throttle pace.Throttle
	// Unheard says that the controller did not answer its last report.
	Unheard bool
	// Format is the cluster's, as far as it knows. The records that it sends may have the fields of that format.
	Format format.Level
	// Last says that this boot has ended, and showed no more of its log.
	Last bool
	Lag  Lag
}

// Lag is how long a server's clients wait for it to run and to hear from others. It counts milliseconds, from 1.
// Zero is unknown.
type Lag uint16

// LagOf takes up to a minute.
func LagOf(d time.Duration) Lag { return Lag(d/time.Millisecond) + 1 }

// Duration is rounded up.
func (l Lag) Duration() time.Duration { return time.Duration(l) * time.Millisecond }

// Request has exactly one of its pointers set. Each has a Kind.
type Request struct {
	From Sender          `msg:"f"`
	To   config.ServerID `msg:"t"` // a server refuses what was meant for another; 0 for any
	// For names the bucket of a List or a GetCopy. See Team.
	For record.BucketID `msg:"u,omitempty"`
	// Left is how much longer the caller waits, as of the sending. A request that has queued for so long is dropped.
	// Zero is unknown. It is a span, since clocks differ.
	Left time.Duration `msg:"d,omitempty"`

	// To a server.
	Query    *Query    `msg:"q,omitempty"`
	Commit   *Commit   `msg:"c,omitempty"`
	List     *List     `msg:"l,omitempty"`
	Many     *Many     `msg:",omitempty"`
	Withdraw *Withdraw `msg:",omitempty"`
	PutCopy  *PutCopy  `msg:"p,omitempty"`
	PutPush  *PutPush  `msg:"h,omitempty"` // from format 7
	GetCopy  *GetCopy  `msg:"r,omitempty"`
	Drop     *Drop     `msg:",omitempty"`
	Scan     *Scan     `msg:",omitempty"`
	Collect  *Collect  `msg:",omitempty"`
	Ping     *Ping     `msg:",omitempty"`
	Locate   *Locate   `msg:",omitempty"`
	Tally    *Tally    `msg:",omitempty"`
	Count    *Count    `msg:",omitempty"`
	Changes  *Scan     `msg:",omitempty"` // a Scan for a count, which merges nothing
	Cover    *Cover    `msg:",omitempty"`
	AskTime  *AskTime  `msg:",omitempty"`
	PingFor  *PingFor  `msg:",omitempty"`
	Audit    *Audit    `msg:",omitempty"`
	Hints    *Hints    `msg:",omitempty"`
	Activity *Activity `msg:",omitempty"`
	Limit    *Limit    `msg:",omitempty"`
	Meter    *Meter    `msg:",omitempty"`

	// To an owner, about what may be garbage.
	Inspect   *Inspect   `msg:",omitempty"`
	Downloads *Downloads `msg:",omitempty"`
	Notes     *Notes     `msg:",omitempty"`

	// To a member of a group, from another or from an operator.
	Compare    *Compare    `msg:",omitempty"`
	FetchPiece *FetchPiece `msg:",omitempty"`
	Arrived    *Arrived    `msg:",omitempty"`
	HasPieces  *HasPieces  `msg:",omitempty"`
	CatchUp    *CatchUp    `msg:",omitempty"`
	Census     *Census     `msg:",omitempty"`
	Mend       *Mend       `msg:",omitempty"`
	Retire     *Retire     `msg:",omitempty"`
	Show       *Show       `msg:",omitempty"`
	PutShard   *PutShard   `msg:",omitempty"`
	Coded      *Coded      `msg:",omitempty"`
	ShardRoom  *ShardRoom  `msg:",omitempty"`

	// To a member of a group, about a batch of pieces.
	PutShards   *PutShards   `msg:",omitempty"`
	FetchPieces *FetchPieces `msg:",omitempty"`
	MakeShards  *MakeShards  `msg:",omitempty"`

	// To a server that holds bytes in format 1.
	FetchOld *FetchOld `msg:",omitempty"`
	DropOld  *DropOld  `msg:",omitempty"`

	// To a server or a control member.
	Watch   *Watch   `msg:",omitempty"`
	Witness *Witness `msg:",omitempty"`

	// To the controller.
	Register *Register     `msg:",omitempty"`
	Report   *Report       `msg:",omitempty"`
	Bucket   *BucketChange `msg:",omitempty"`
	Latest   *Latest       `msg:",omitempty"`
	Admin    *Admin        `msg:",omitempty"`
	// PassOnFor asks a member that is not the controller to pass the request on, and to wait so long for the answer.
	PassOnFor time.Duration `msg:",omitempty"`

	// Payload is the bytes of a piece, and Attachment is any other bytes that travel beside the message.
	// A message has at most one of them.
	Payload    buffer.Buffer `msg:"-"`
	Attachment []byte        `msg:"-"`
}

// Status is how a request, or one route of a scan, was taken.
type Status uint8

// The statuses.
const (
	OK           Status = iota
	Redirect            // the window is below the owner's fence
	BelowMark           // the request began under a floor below the owner's mark
	BelowPromise        // the commit is below a promise
	NoRoute             // the route has been deleted
	NotReady            // ask again: the server is behind on the config, has not pulled since it booted, or is busy
	Absent              // no such bytes or bucket
	Exists              // the bucket exists
	Full                // the disk is full
	NotLeader           // this control member is not the controller
	Conflict            // the config has changed in a way that voids the request
	Failed              // see Problem
	Crowded             // the key's line takes no more writes for now
	Overloaded          // a queue has refused it; only for a request that has Left
	Awaited             // see PutPush
)

// Reply answers a Request. Only the fields that the request names are set.
type Reply struct {
	From    Sender `msg:"f"`
	Status  Status `msg:"s,omitempty"`
	Problem string `msg:",omitempty"`
	// Controller comes with NotLeader, or with an answer that was passed on: where the controller is thought to be.
	Controller string `msg:",omitempty"`

	Fence    record.WindowNum `msg:",omitempty"`  // with Redirect
	Since    config.Version   `msg:"v,omitempty"` // the sender counts for the route's windows fixed after this
	Entries  []record.Entry   `msg:"e,omitempty"`
	Proposed uint64           `msg:"p,omitempty"` // see Intent
	Rival    uint64           `msg:"w,omitempty"` // see Query
	Age      time.Duration    `msg:"a,omitempty"` // for at least so long, the sender has had a Query's record and floor
	Promised bool             `msg:"b,omitempty"` // the sender has synced the promise that a Bid asks for
	NoRoom   bool             `msg:",omitempty"`  // the sender's disk takes no new files
	Room     int64            `msg:"r,omitempty"` // how many more bytes of pieces the sender takes
	Sums     record.Sums      `msg:"k,omitempty"`
	More     bool             `msg:",omitempty"`
	Version  config.Version   `msg:",omitempty"`
	Changed  record.Seq       `msg:",omitempty"`

	Many    []*Reply      `msg:",omitempty"`
	Line    *Line         `msg:"n,omitempty"`
	Scan    *ScanReply    `msg:",omitempty"`
	List    *ListReply    `msg:",omitempty"`
	Hints   *HintsReply   `msg:",omitempty"`
	Watch   *WatchReply   `msg:",omitempty"`
	Witness *Sender       `msg:",omitempty"`
	Touched *Touched      `msg:",omitempty"`
	Report  *ReportReply  `msg:",omitempty"`
	Locate  *LocateReply  `msg:",omitempty"`
	Usage   []BucketUsage `msg:",omitempty"`
	Counts  []RouteCount  `msg:",omitempty"`

	Activity *ActivityReply `msg:",omitempty"`
	Meter    *MeterReply    `msg:",omitempty"`

	Inspect *InspectReply    `msg:",omitempty"`
	Cover   *CoverReply      `msg:",omitempty"`
	Time    *ClusterTime     `msg:",omitempty"` // answers AskTime, Report and Latest
	Cluster config.ClusterID `msg:",omitzero"`  // answers Latest

	Arrivals *Arrivals           `msg:",omitempty"`
	Key      *record.Key         `msg:",omitempty"` // of a fetched piece
	Has      []bool              `msg:",omitempty"`
	Codes    []GroupCode         `msg:",omitempty"` // of the wide groups that a HasPieces asks about
	Shown    []record.PieceKinds `msg:",omitempty"`
	Sizes    []int               `msg:",omitempty"` // see Show
	CaughtUp bool                `msg:",omitempty"` // see Show
	Pieces   []PieceHead         `msg:",omitempty"`
	Stored   []Status            `msg:",omitempty"` // answers PutShards
	Lags     []GroupLag          `msg:",omitempty"`
	Presence []Presence          `msg:",omitempty"`
	Audit    *AuditPage          `msg:",omitempty"`
	Disk     *DiskState          `msg:",omitempty"` // answers Retire, unless the disk is retired

	// Payload and Attachment are as in a Request.
	Payload    buffer.Buffer `msg:"-"`
	Attachment []byte        `msg:"-"`
}

// Fail returns the reply that reports err.
func Fail(err error) *Reply {
	status := Failed
	switch {
	case errors.Is(err, turns.ErrRefused):
		status = Overloaded
	case errors.Is(err, turns.ErrExpired):
		status = NotReady
	}
	return &Reply{Status: status, Problem: err.Error()}
}
