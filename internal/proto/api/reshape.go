package api

import (
	"errors"
	"fmt"
	"time"
)

// More values of wire.Admin.Command.
const (
	CommandSplit     = "split"
	CommandDrain     = "drain"
	CommandUndrain   = "undrain"
	CommandRebalance = "rebalance"
	CommandProgress  = "progress"
	CommandSalvage   = "salvage"
)

// Order is what the commands that make a plan have in common.
type Order struct {
	// Token makes a repeated request harmless. The client draws one if it is zero.
	Token  uint64        `json:"token"`
	In     time.Duration `json:"in,omitempty"` // the start, from now by the controller's clock
	At     time.Time     `json:"at,omitzero"`  // the start, instead of In
	DryRun bool          `json:"dry_run,omitempty"`
}

// Check reports what is wrong with the order, whatever the cluster looks like.
func (o Order) Check() error {
	switch {
	case o.In != 0 && !o.At.IsZero():
		return errors.New("--in cannot be combined with --at")
	case o.In < 0 || o.In > Horizon:
		return fmt.Errorf("--in must be between 0s and a year, not %v", o.In)
	}
	return nil
}

// Split halves each route of a bucket, and moves the upper halves to servers that have less of the bucket.
type Split struct {
	Order
	Bucket string `json:"bucket"`
}

// Drain moves everything off a server, which takes no new routes from the moment of the order.
type Drain struct {
	Order
	Server string `json:"server"`
}

// Undrain lets a drained server take routes again.
type Undrain struct {
	Server string `json:"server"`
}

// Rebalance evens out bytes and requests.
type Rebalance struct {
	Order
}

// ProgressQuery asks for a Progress.
type ProgressQuery struct {
	Plan string `json:"plan"`
	// RollCall is that of a StatusQuery. Only a drain uses it.
	RollCall uint64 `json:"roll_call,omitempty"`
}

// Progress is what remains of a plan: the routes and groups whose handover is not complete, and their size.
type Progress struct {
	Moved
	RoutesLeft int      `json:"routes_left"`
	GroupsLeft int      `json:"groups_left"`
	BytesLeft  int64    `json:"bytes_left"`
	Cancelled  bool     `json:"cancelled"`
	Down       []string `json:"down,omitempty"` // servers that may be holding it up
	Full       []string `json:"full,omitempty"` // and so may these, whose disks are full
	StuckGroups
	Leftovers
	// Causes is added by Follow. It has a phrase for each thing in the cluster that may be holding the plan up.
	Causes []string `json:"-"`
}

// Leftovers is what a drained server must still be kept for, apart from its routes and groups.
type Leftovers struct {
	NotesLeft  bool `json:"notes_left,omitempty"`  // it has yet to give away its notes on replaced blobs
	StraysLeft bool `json:"strays_left,omitempty"` // or pieces and records outside its groups and routes
	Unheard    bool `json:"unheard,omitempty"`     // or has yet to answer a roll call
	// OnlyMoved says that its strays are only what any move leaves behind for a while.
	OnlyMoved bool `json:"only_moved,omitempty"`
}

// Any reports whether the server must be kept.
func (l Leftovers) Any() bool { return l.NotesLeft || l.StraysLeft || l.Unheard }

// Phrases says what the server is kept for.
func (l Leftovers) Phrases() (phrases []string) {
	if l.NotesLeft {
		phrases = append(phrases, "no other server has taken its notes on replaced files yet")
	}
	if l.StraysLeft && l.OnlyMoved {
		phrases = append(phrases, "it keeps its copies of what has moved until it has proof that they are not the only copies")
	} else if l.StraysLeft {
		phrases = append(phrases, "it must run until it has handed over what may be the only copies of files, or be salvaged if it is gone for good")
	}
	if l.Unheard {
		phrases = append(phrases, "it has yet to report that it holds nothing")
	}
	return phrases
}

// IsOver reports whether nothing remains.
func (p *Progress) IsOver() bool {
	return p.RoutesLeft+p.GroupsLeft == 0 && !p.Any()
}

// OwnCauses are those that a Status does not show.
func (p *Progress) OwnCauses() (phrases []string) {
	if len(p.Full) > 0 {
		phrases = append(phrases, fmt.Sprint("with a disk that is full: ", p.Full))
	}
	left := p.Leftovers
	left.Unheard = left.Unheard && p.RoutesLeft+p.GroupsLeft == 0
	return append(phrases, left.Phrases()...)
}

// CommandDrainDir takes a DrainDir, and answers with a Moved. It is apart from CommandDrain, since a controller that
// does not know the field Dir would drain the whole server.
const CommandDrainDir = "drain-dir"

// DrainDir retires one of a server's further disks.
type DrainDir struct {
	Order
	Server string `json:"server"`
	Dir    string `json:"dir"`
}

// Arguments implements Logged.
func (d DrainDir) Arguments() (string, bool) { return d.withStart(d.Server + flagText("dir", d.Dir)) }
