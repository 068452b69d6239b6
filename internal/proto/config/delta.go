package config

import (
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple Fix Progress Vouching Planning Unplanning

// Delta is one config change, of any size. Apply takes its parts in an order of its own.
type Delta struct {
	Format         format.Level      `msg:",omitempty"`
	Cluster        ClusterID         `msg:",omitzero"`
	Settings       *Settings         `msg:",omitempty"`
	Boots          []Boot            `msg:",omitempty"`
	Leave          []Leaving         `msg:",omitempty"`
	GiveUp         []ServerID        `msg:",omitempty"`
	Migrated       []ServerID        `msg:",omitempty"` // they hold nothing in format 1 that a file needs
	CompleteGroups []GroupEpoch      `msg:",omitempty"`
	CreateGroups   []NewGroup        `msg:",omitempty"`
	WidenGroups    []Widening        `msg:",omitempty"`
	MoveSlots      []SlotMove        `msg:",omitempty"`
	GiveUpMembers  []GroupMember     `msg:",omitempty"`
	LostDisks      []GroupMember     `msg:",omitempty"`
	HealMembers    []GroupMember     `msg:",omitempty"`
	RecallMembers  []GroupMember     `msg:",omitempty"`
	SalvageGroups  []record.GroupID  `msg:",omitempty"`
	CloseGroups    []GroupClosing    `msg:",omitempty"`
	OpenEra        record.Era        `msg:",omitempty"`
	WriteOff       []WriteOff        `msg:",omitempty"`
	Split          []RouteID         `msg:",omitempty"`
	CreateBuckets  []NewBucket       `msg:",omitempty"`
	CreateKeys     []Key             `msg:",omitempty"`
	RevokeKeys     []KeyID           `msg:",omitempty"`
	Options        []OptionsChange   `msg:",omitempty"` // see ChangeOptions
	Calendar       *CalendarStep     `msg:",omitempty"`
	Spend          []Token           `msg:",omitempty"`
	Settle         []Progress        `msg:",omitempty"`
	SettledAt      Time              `msg:",omitempty"` // a time by which all of those had settled
	AllPulled      []Progress        `msg:",omitempty"`
	Complete       []Progress        `msg:",omitempty"`
	ForgetPlans    []PlanID          `msg:",omitempty"`
	PutPlans       []Plan            `msg:",omitempty"`
	SealGroups     []record.GroupID  `msg:",omitempty"`
	DeleteGroups   []record.GroupID  `msg:",omitempty"`
	Unplan         []Unplanning      `msg:",omitempty"`
	Plan           []Planning        `msg:",omitempty"`
	Fix            []Fix             `msg:",omitempty"`
	Open           []Progress        `msg:",omitempty"`
	Vouch          []Vouching        `msg:",omitempty"`
	DeleteBuckets  []record.BucketID `msg:",omitempty"`
	Redeploy       *Redeploy         `msg:",omitempty"`
	Changes        []Change          `msg:"Audits,omitempty"` // stored under its first name
	Reached        []Reach           `msg:",omitempty"`
	Controls       []string          `msg:",omitempty"` // the new list of control members
	Strays         []Strays          `msg:",omitempty"`
	Calls          []BucketCall      `msg:",omitempty"`
	Encrypted      bool              `msg:",omitempty"`
	Site           *SiteChange       `msg:",omitempty"`
	RevokeTokens   []uint64          `msg:",omitempty"` // of keys that a standby's source has revoked, and it never had
	Regrant        []Key             `msg:",omitempty"` // keys of a standby that has made one of their buckets anew

	// Before format 5, these stood for Options.
	Quotas      []QuotaChange     `msg:",omitempty"`
	CORS        []CORSChange      `msg:",omitempty"`
	EndRestores []record.BucketID `msg:",omitempty"`

	// DropKeys are those of a standby that its source lacks, and has not revoked. They need format 6.
	DropKeys []KeyID `msg:",omitempty"`
	// TakeRemovals gives a standby's buckets those of their source. They need format 6.
	TakeRemovals []Removals `msg:",omitempty"`
	// ForgetFormer clears servers' HasFormer.
	ForgetFormer []ServerID `msg:",omitempty"`
	// Refute sets servers' Refuted.
	Refute []ServerID `msg:",omitempty"`
}

// Boot registers a start of a server. A new name joins the cluster.
type Boot struct {
	Name, Zone, Address, Endpoint string
	Build                         string
	Weight                        float64
	Log                           record.Position
	Intact                        bool // it passed the disk check
	Formats                       format.Range
	Domains                       []string   `msg:",omitempty"`
	InDoubt                       bool       `msg:",omitempty"` // it passed, with no proof that the disk is whole
	Encryption                    Encryption `msg:",omitempty"`
}

// Leaving sets a server's Leaves.
type Leaving struct {
	Server ServerID
	At     Time
}

// WriteOff lets a window do without those of its owners whose disks are lost, which must be two or all three.
type WriteOff struct {
	Route  RouteID
	Window record.WindowNum
}

// NewBucket creates a bucket of one route, whose first window is complete from the start.
type NewBucket struct {
	Name      string
	Created   Time
	Owners    Owners
	Token     Token       `msg:",omitempty"`
	Restoring bool        `msg:",omitempty"`
	Snapshot  string      `msg:",omitempty"`
	Tags      record.Tags `msg:",omitzero"`
	CopyOf    Time        `msg:",omitempty"`
	Locks     bool        `msg:",omitempty"` // from format 7
}

// Progress names a window that has reached a state.
type Progress struct {
	Route  RouteID
	Window record.WindowNum
}

// Planning adds a planned window.
type Planning struct {
	Route   RouteID
	Planned Planned
}

// Unplanning removes a planned window, because it was cancelled or is being fixed.
type Unplanning struct {
	Route RouteID
	Plan  PlanID
	Start Time
}

// Fix appends a window to a route's chain.
type Fix struct {
	Route        RouteID
	Start        Time
	Owners       Owners
	Loan, Closed bool
	Periodic     bool
	Back         bool
	Plan         PlanID
}

// Vouching vouches for a server's present boot on one route.
type Vouching struct {
	Route   RouteID
	Server  ServerID
	Resumed bool // see Vouch
}
