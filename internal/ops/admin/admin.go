// Package admin holds the operator's commands: their arguments, their results, and a client that sends them.
//
// Arguments and results travel as JSON in the payloads of wire.Admin, and the results are also what --json prints.
package admin

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// The values of wire.Admin.Command.
const (
	CommandMove   = "move"
	CommandCancel = "cancel"
	CommandStatus = "status"
	CommandRoutes = "routes"
)

// Horizon is how far ahead a move may start, and how long a loan may last.
const Horizon = 366 * 24 * time.Hour

// Move orders one boundary. Routes picks its routes, or else Bucket, From or both do.
type Move struct {
	// Token makes a repeated request harmless. The client draws one if it is zero.
	Token uint64 `json:"token"`

	Routes int    `json:"routes,omitempty"` // any this many routes
	Bucket string `json:"bucket,omitempty"` // the routes of this bucket
	From   string `json:"from,omitempty"`   // the routes of this server, which is among the owners replaced

	To      string `json:"to,omitempty"`      // a server that is among the new owners
	Replace int    `json:"replace,omitempty"` // how many owners of each route change; 0 means 1

	In  time.Duration `json:"in,omitempty"`  // the start, from now by the controller's clock
	At  time.Time     `json:"at,omitzero"`   // the start, instead of In
	For time.Duration `json:"for,omitempty"` // makes it a loan, handed back this long after the start

	DryRun bool `json:"dry_run,omitempty"`
}

// Check reports what is wrong with the order, whatever the cluster looks like.
func (m *Move) Check() error {
	switch named := m.Bucket != "" || m.From != ""; {
	case m.Routes < 0:
		return fmt.Errorf("--routes must be at least 1, not %d", m.Routes)
	case m.Routes == 0 && !named:
		return errors.New("say what to move, with --routes N, --bucket B or --from SERVER")
	case m.Routes > 0 && named:
		return errors.New("--routes cannot be combined with --bucket or --from")
	case m.From != "" && m.From == m.To:
		return errors.New("--from and --to name the same server")
	case m.Replace < 0 || m.Replace > len(config.Owners{}):
		return fmt.Errorf("--replace must be 1, 2 or 3, not %d", m.Replace)
	case m.For < 0 || m.For > Horizon:
		return fmt.Errorf("--for must be between 0s and a year, not %v", m.For)
	}
	return m.Order().Check()
}

// Order returns the part that a move shares with other commands.
func (m *Move) Order() Order { return Order{Token: m.Token, In: m.In, At: m.At, DryRun: m.DryRun} }

// Moved describes a plan.
type Moved struct {
	Plan   string      `json:"plan"` // empty after a dry run
	Kind   config.Kind `json:"kind"`
	Routes int         `json:"routes"`           // that change hands
	Slots  int         `json:"slots,omitempty"`  // of groups, that change hands
	Bytes  int64       `json:"bytes"`            // about how many are copied
	Splits int         `json:"splits,omitempty"` // routes that are halved
	Start  time.Time   `json:"start"`
	End    time.Time   `json:"end,omitzero"` // when a loan is handed back
	// Skipped counts the routes that were asked for by name and left alone, because To already owns them.
	Skipped int `json:"skipped,omitempty"`
}

// Cancel undoes a plan. Cancelling it again changes nothing and gives the same result.
type Cancel struct {
	Plan string `json:"plan"`
}

// Outcome says how a plan was undone.
type Outcome string

// The outcomes.
const (
	Unplanned  Outcome = "cancelled"   // none of its windows had been fixed
	HandedBack Outcome = "handed-back" // some had, and those routes return to their owners
)

// Cancelled is the result of a Cancel.
type Cancelled struct {
	Plan       string    `json:"plan"`
	Outcome    Outcome   `json:"outcome"`
	Unplanned  int       `json:"unplanned"`      // routes whose window was removed before it was fixed
	HandedBack int       `json:"handed_back"`    // routes that get one more window
	Start      time.Time `json:"start,omitzero"` // of those windows
	// The slots of groups that will not move, and those that go back.
	SlotsUnplanned  int `json:"slots_unplanned,omitempty"`
	SlotsHandedBack int `json:"slots_handed_back,omitempty"`
}

// State is how far a window has come.
type State string

// The states, in order.
const (
	Planned  State = "planned"
	Fixed    State = "fixed"
	Open     State = "open"
	Settled  State = "settled"
	Complete State = "complete"
)

// Status is the cluster at a glance.
type Status struct {
	Version  config.Version    `json:"version"`
	Format   format.Level      `json:"format"`
	Time     time.Time         `json:"time"`
	Settings map[string]string `json:"settings"`
	Servers  []Server          `json:"servers"`
	Plans    []Plan            `json:"plans"` // oldest first
	Buckets  int               `json:"buckets"`
	Routes   RouteCounts       `json:"routes"`
	Groups   GroupCounts       `json:"groups"`
	Awaited  Awaited           `json:"awaited"`
	// Lost counts the files that a read or an audit has found lost, and that have not been deleted or replaced since.
	Lost int64 `json:"lost_files"`
	// Auditing says that a damaged piece had no other copy, and that the controller has yet to find out whether a file is lost.
	Auditing bool `json:"auditing"`
	// Garbage is about how much the copies of deleted and replaced files take on all disks, while they wait out grace.
	Garbage int64 `json:"garbage_bytes"`

	// FloorAge is how long ago the oldest floor started, and FloorBucket is where. Nothing newer has been swept there.
	FloorAge    time.Duration `json:"floor_age_ns"`
	FloorBucket string        `json:"floor_bucket,omitempty"`
	Erasing     Erasing       `json:"erasing"`
	MassOutage  bool          `json:"mass_outage"` // so many servers are down that none is replaced
}

// Health is what the controller knows of a server.
type Health string

// The kinds of health.
const (
	Up      Health = "up"
	Down    Health = "down"
	Unknown Health = "unknown" // the controller has only just taken over
)

// Server is one server in a Status.
type Server struct {
	ID       config.ServerID `json:"id"`
	Name     string          `json:"name"`
	Zone     string          `json:"zone"`
	Address  string          `json:"address"`
	Endpoint string          `json:"endpoint"`
	Build    string          `json:"build"`
	Health   Health          `json:"health"`
	Routes   int             `json:"routes"`      // whose last fixed window it owns
	Bytes    int64           `json:"route_bytes"` // about how much is live in those
	Weight   float64         `json:"weight"`
	Draining bool            `json:"draining"` // it takes no new routes, and is still needed
	Drained  bool            `json:"drained"`  // it may be destroyed

	Held

	// From its last report, if there has been one. Used, Free and Room cover its records and pieces, on every disk that works.
	Used        int64         `json:"used_bytes"`
	Free        int64         `json:"free_bytes"`
	Room        int64         `json:"room_bytes"`         // what is free, less the reserve
	Full        bool          `json:"full"`               // it takes no new files
	CatchingUp  bool          `json:"catching_up"`        // it was full, and has yet to fetch all that it missed
	ClockOffset time.Duration `json:"clock_offset_ns"`    // from the cluster's time
	Old         *OldBytes     `json:"format_1,omitempty"` // nil once it holds nothing in that format
}

// MissesFiles reports whether a server that runs may lack files of its routes because its disk is or was full.
func (s *Server) MissesFiles() bool { return s.Health != Down && (s.Full || s.CatchingUp) }

// Plan is one recent plan in a Status.
type Plan struct {
	Moved
	Pending   int  `json:"pending"` // its windows that are not yet fixed, hand-backs included, and groups that have yet to move
	Overdue   int  `json:"overdue"` // those of them whose start has passed
	Cancelled bool `json:"cancelled"`
	Complete  bool `json:"complete"` // nothing is pending, and every handover that it began is complete
}

// RouteCounts counts routes by the state of their last fixed window. Planned counts those with a plan pending.
type RouteCounts struct {
	Total    int `json:"total"`
	Planned  int `json:"planned"`
	Fixed    int `json:"fixed"`
	Open     int `json:"open"`
	Settled  int `json:"settled"`
	Complete int `json:"complete"`

	Short    int `json:"short"`    // not known to have three copies on servers that are up and have room
	Full     int `json:"full"`     // refusing new files, because an owner is full and another is full or down
	Refusing int `json:"refusing"` // without a quorum
	// Migrating counts those whose owners at the upgrade from format 1 still hold bytes in that format.
	Migrating int `json:"migrating"`
}

// Awaited counts the routes and groups that hold up a wait for each state. Periodic renewals are left out.
type Awaited struct {
	Settled  int `json:"settled"`
	Complete int `json:"complete"`

	GroupsSettled  int `json:"groups_settled"`
	GroupsComplete int `json:"groups_complete"`
}

// For returns the counts for Settled or Complete.
func (a Awaited) For(s State) (routes, groups int) {
	if s == Settled {
		return a.Settled, a.GroupsSettled
	}
	return a.Complete, a.GroupsComplete
}

// RoutesQuery asks for the routes of one bucket, or else for a page of those of the buckets named From or later.
type RoutesQuery struct {
	Bucket string `json:"bucket,omitempty"`
	From   string `json:"from,omitempty"`
}

// RoutesPage answers a RoutesQuery. Next is the From of the next page, if there is one.
type RoutesPage struct {
	Routes []Route `json:"routes"`
	Next   string  `json:"next,omitempty"`
}

// Route is a span of a bucket's key hashes, with both ends included, and its windows from the floor on.
type Route struct {
	ID       config.RouteID  `json:"id"`
	Bucket   string          `json:"bucket"`
	BucketID record.BucketID `json:"bucket_id"`
	From     uint64          `json:"from,string"`
	To       uint64          `json:"to,string"`
	Windows  []Window        `json:"windows"`
}

// Window is one window of a Route. Until a window is fixed, its number and the end of the one before are forecasts.
type Window struct {
	Number  record.WindowNum `json:"number"`
	Start   time.Time        `json:"start"`
	End     time.Time        `json:"end"`
	State   State            `json:"state"`
	Owners  []string         `json:"owners"`
	Plan    string           `json:"plan,omitempty"`    // of a planned window
	Renewal bool             `json:"renewal,omitempty"` // a periodic one
	Loan    bool             `json:"loan,omitempty"`
	Closed  bool             `json:"closed,omitempty"`
}
