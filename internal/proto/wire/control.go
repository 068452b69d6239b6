package wire

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple RouteProgress RouteLoad Backup

// Watch asks for what follows the sender's config, waiting up to Wait for a change.
// The answer is Conflict if the receiver's config does not extend the sender's.
type Watch struct {
	Have config.Version
	Hash config.Hash
	Wait time.Duration
	// NewsAt is the address of a control member on a new list, which a server watches once before it answers.
	NewsAt string `msg:",omitempty"`
	// Name is set by a server that its config knows, and MovedTo if it now has another address than there.
	Name    string `msg:",omitempty"`
	MovedTo string `msg:",omitempty"`
}

// WatchReply has the next deltas, or a snapshot if those are no longer kept, or nothing.
type WatchReply struct {
	Deltas   [][]byte
	Snapshot []byte
}

// Witness asks for the furthest Sender that the receiver has seen from a server. It is part of the disk check.
// A server also answers, as Version, with the newest config that it has seen that server have.
type Witness struct {
	Server config.ServerID
	// Keep has the receiver save the request's own stamp, so that it still knows of it after a power cut.
	Keep bool `msg:",omitempty"`
}

// Register records a boot in the config, and the reply's Version is the one that did. Previous is the boot that the
// disk was checked against, or 0 for a new server; the answer is Conflict if that is no longer the latest.
type Register struct {
	Boot     config.Boot
	Previous config.Version
	// Restored says that a plain server of an encrypted cluster has records from before the encryption.
	Restored bool `msg:",omitempty"`
}

// Report is a server's heartbeat, with the progress that it has not yet reported in this Term.
type Report struct {
	Term     uint64
	Progress []RouteProgress
	Clock    config.Time // its wall clock
	Time     ClusterTime
	Usage    Usage
	Traffic  *Traffic // nil while it serves no requests
	Timings  *Timings `msg:",omitempty"`
	// Loads has the routes whose size or traffic has changed noticeably, or in a new Term all of them.
	Loads []RouteLoad
	// Groups has those whose progress or size has changed noticeably, or in a new Term all of them.
	Groups []GroupProgress `msg:",omitempty"`
	Disks  []DiskState     `msg:",omitempty"`
	// OldestEra is that of the oldest blob which the server has yet to send a record for, or zero.
	OldestEra record.Era `msg:",omitempty"`
	// HasNotes says that the server is being drained, and has yet to give away its notes on replaced blobs.
	HasNotes bool `msg:",omitempty"`
	// Old is nil if the server holds no bytes in format 1.
	Old   *OldBytes `msg:",omitempty"`
	Files FileReport
	// RoomWaits are the blobs that it is waiting to find room for.
	RoomWaits []RoomWait `msg:",omitempty"`
	// Backups are the routes of which it has records from before it failed the disk check.
	Backups []Backup `msg:",omitempty"`
	// Changed is the place in its log after which no record has changed.
	Changed  record.Seq `msg:",omitempty"`
	Standing Standing
	// HasStrays says that it has pieces of a group that it is no member of.
	HasStrays bool `msg:",omitempty"`
	// Heard are the servers that have answered it since its last report, and have said that they cannot reach the controller.
	Heard []config.ServerID `msg:",omitempty"`
	// Unreached are the servers that have owed it an answer for UnreachedAfter, though the controller does not call them down.
	Unreached []config.ServerID `msg:",omitempty"`
	// Refuting are the positions that it has saved for others, and that their disks in doubt fall short of.
	Refuting []Sender `msg:",omitempty"`
}

// UnreachedAfter outlasts a stall of two owners, in which no other server could serve their routes either.
const UnreachedAfter = 3 * time.Second

// RoomWait is a blob that no group has had room for since a time.
type RoomWait struct {
	Since config.Time
	Bytes int64
	// Room is what enough holders of the blob's group have already.
	Room int64 `msg:",omitempty"`
}

// Backup describes the records that a rolled-back disk has of a route.
type Backup struct {
	Route    config.RouteID
	Finished record.WindowNum // the last window that the server had finished
	Files    int64            // of the route's whole bucket
}

// RouteLoad is what one server holds and serves of a route.
type RouteLoad struct {
	Route config.RouteID
	// Files and Bytes count its live records. For a split bucket they are estimated from the route's share of the hashes.
	Files, Bytes int64
	// Ops is the queries, listings and commits that it takes a second.
	Ops float64
	// Records is about what those records take on disk, with their inline bodies. It is all that a handover copies.
	Records int64
	// Strain is about the share of the server's cores that the route takes.
	Strain float32
}

// RouteProgress names the last window for which the server ended its pull, and the last one that it finished.
type RouteProgress struct {
	Route            config.RouteID
	Pulled, Finished record.WindowNum
}

// Usage is a server's disk space in bytes.
type Usage struct {
	Used, Free int64
	// Reserved is what must stay free. It allows for writes that are still on their way to the disk.
	Reserved int64
	// Behind says that it has been full, and has not fetched all that it missed.
	Behind bool
	// EraseLate says that its files may hold what was deleted longer ago than erase-within allows.
	EraseLate bool
	// Releasing says that it knows of replaced blobs that are waiting out grace.
	Releasing bool `msg:",omitempty"`
	// Garbage is the size of one copy of those blobs, or zero if the server has not counted them.
	Garbage int64 `msg:",omitempty"`
}

// Known is false for the zero Usage, which stands for a server that has not said.
func (u Usage) Known() bool { return u != Usage{} }

// Room returns how many more bytes of new files the server takes. It is negative once some of the reserve is in use.
func (u Usage) Room() int64 { return u.Free - u.Reserved }

// Full reports whether the server refuses new files.
func (u Usage) Full() bool { return u.Known() && u.Room() <= 0 }

// ReportReply names the controller's term. A controller keeps progress only in memory, so a new term needs all of it.
type ReportReply struct {
	Term uint64
	// Unfit are the servers that are down, or have no room for pieces. It is only advice.
	Unfit []config.ServerID `msg:",omitempty"`
	// Audited is when the last audit began that this controller has seen through, in the cluster's time.
	Audited config.Time `msg:",omitempty"`
	// Roomy says that every disk has room to spare, so garbage may wait out grace.
	Roomy bool `msg:",omitempty"`
	// Releasing says that some server has such garbage, so a write that finds no room should wait.
	Releasing bool `msg:",omitempty"`
	// RoomFor has the oldest RoomWaits for which the garbage suffices, in order.
	// Rationed says that it suffices for no other.
	Rationed bool       `msg:",omitempty"`
	RoomFor  []RoomWait `msg:",omitempty"`
	// RollCall is the number of the last roll call to this server, and Down are the servers that it need not compare with.
	RollCall uint64            `msg:",omitempty"`
	Down     []config.ServerID `msg:",omitempty"`
	Fleet    Fleet
}

// BucketAction is a step in the life of a bucket.
type BucketAction uint8

// The bucket actions.
const (
	// CreateBucket answers OK or Exists.
	CreateBucket BucketAction = iota
	// CloseBucket fixes a closed window on each of the bucket's routes. The controller reopens a bucket that stays closed.
	CloseBucket
	// ReopenBucket and DeleteBucket answer Conflict unless the windows fixed at ClosedAt are still the last.
	ReopenBucket
	DeleteBucket
	SetCORS
	// BeginRestore is CreateBucket for a bucket that is marked as Restoring, and EndRestore clears that mark.
	BeginRestore
	EndRestore
	// MarkHistory names no bucket, and only spends its token. A controller that does not know it answers Absent.
	MarkHistory
	// SetVersioning renews each of the bucket's routes in a mode. It answers Conflict if the cluster cannot yet.
	SetVersioning
	SetLifecycle
	// SetOption is as config.Options.Take.
	SetOption
	// RenewRoutes names no bucket. It asks for new floors ahead of their time (rules F5 and Q5).
	RenewRoutes
	// SetLock is from format 7. It turns object lock on, and takes the default retention of From.
	SetLock
)

// HasToken reports whether an action needs a Token to take effect only once.
func (a BucketAction) HasToken() bool {
	return a != CloseBucket && a != ReopenBucket && a != DeleteBucket && a != EndRestore && a != RenewRoutes
}

// BucketChange asks the controller to act on a bucket. The reply's Version is a config that shows the outcome.
// All but CreateBucket name the bucket by ID, and answer Absent if it is gone.
type BucketChange struct {
	Action   BucketAction
	Name     string
	ID       record.BucketID
	ClosedAt config.Version
	CORS     []config.CORSRule `msg:",omitempty"`
	// Token is the same in every attempt of one CreateBucket or SetCORS, so that they take effect once, and all answer OK.
	Token config.Token `msg:",omitempty"`
	// Began is when the client's call arrived, by the cluster's time. A change that has it may be refused as CallPassed.
	Began config.Time `msg:",omitempty"`
	// Snapshot comes with BeginRestore, and is as in config.Options.
	Snapshot string `msg:",omitempty"`
	// These come with SetVersioning and SetLifecycle.
	Versioning record.Versioning
	Lifecycle  []config.LifecycleRule `msg:",omitempty"`
	// These come with SetOption.
	Option config.Removable `msg:",omitempty"`
	From   *config.Options  `msg:",omitempty"`
	// Tags come with CreateBucket.
	Tags record.Tags `msg:",omitzero"`
	// Floors come with RenewRoutes: each route, with the floor that it is to leave behind.
	Floors []config.Progress `msg:",omitempty"`
	// Awaited comes with RenewRoutes. Writes are waiting, so a plan that is near is no reason to do without.
	Awaited bool `msg:",omitempty"`
	// Locks is from format 7, and comes with CreateBucket.
	Locks bool `msg:",omitempty"`
}

// The Problems that a sender acts on.
const (
	// ControllerBusy comes with NotReady: the controller's queue is full.
	ControllerBusy = "the controller is busy"
	// CallPassed comes with Conflict: the change was held up, and would undo one that began after it.
	CallPassed = "a later call has changed the bucket"
	// PolicyBlocked comes with Conflict, and stands for config.ErrPolicyBlocked.
	PolicyBlocked = "the policy is blocked"
	// LockNeedsVersions comes with Conflict, and stands for config.ErrLockNeedsVersions.
	LockNeedsVersions = "object lock needs versioning"
	// WriteInDoubt comes with NotLeader: the change may be in the ledger all the same.
	WriteInDoubt = "the ledger did not confirm the change"
)

// Latest asks for a Version no lower than any that was committed before the request was sent.
type Latest struct{}

// Admin is an operator's command. Its arguments and its result are JSON in the Attachments.
type Admin struct {
	Command string
	By      string // who gives it, in their own words
}
