package api

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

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
	Cluster  uint64            `json:"cluster,string,omitempty"` // tells it from others
	Time     time.Time         `json:"time"`
	Settings map[string]string `json:"settings"`
	Servers  []Server          `json:"servers"`
	Plans    []Plan            `json:"plans"` // oldest first
	Buckets  int               `json:"buckets"`
	Public   int               `json:"public_buckets"` // of those, how many have public files
	Routes   RouteCounts       `json:"routes"`
	Groups   GroupCounts       `json:"groups"`
	Storage  Storage           `json:"storage"`
	Awaited  Awaited           `json:"awaited"`
	Stopped  Stopped           `json:"stopped"`
	// Frozen says why the config cannot change. It is empty while it can.
	Frozen string `json:"frozen,omitempty"`
	// FormerTrust is for how much longer a drained or replaced process that is cut off may take the teams' keys.
	FormerTrust time.Duration `json:"former_trust_ns,omitempty"`
	// Unanswered is about the query's roll call, if it has one.
	Unanswered Unanswered `json:"unanswered,omitzero"`
	// Departed are the servers that Servers leaves out, since they hold nothing any more and have stopped.
	Departed []Departed `json:"departed,omitempty"`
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
	Encryption  Encryption    `json:"encryption"`
	// Standby is nil at a primary.
	Standby *Standby `json:"standby,omitempty"`
	// Term is empty unless the site has been promoted. An export notes it.
	Term config.Term `json:"term,omitempty"`
}

// Encryption says which folders are encrypted at rest.
type Encryption struct {
	// Complete says that the cluster accepts SSE-S3, and refuses a server with a plain folder.
	Complete bool `json:"complete"`
	// Plain are the servers and control members that have a plain folder.
	Plain []string `json:"plain,omitempty"`
	// BesideSecret are the servers that have the secret file on the same file system as an encrypted folder.
	BesideSecret []string `json:"beside_secret,omitempty"`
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
	Routes   int             `json:"routes"`          // whose last fixed window it owns
	Lent     int             `json:"lent_routes"`     // in which another server stands in for it
	Borrowed int             `json:"borrowed_routes"` // those of Routes in which it only stands in
	Bytes    int64           `json:"route_bytes"`     // about how much is live in those
	Weight   float64         `json:"weight"`
	Draining bool            `json:"draining"` // it takes no new routes, and is still needed
	Drained  bool            `json:"drained"`  // it may be destroyed

	Held
	Pace

	// From its last report, if there has been one. Used, Free and Room cover its records and pieces, on every disk that works.
	Used        int64         `json:"used_bytes"`
	Free        int64         `json:"free_bytes"`
	Room        int64         `json:"room_bytes"`         // what is free, less the reserve
	Full        bool          `json:"full"`               // it takes no new files
	CatchingUp  bool          `json:"catching_up"`        // it was full, and has yet to fetch all that it missed
	Lagging     bool          `json:"lagging"`            // it was away or is out of its peers' reach, and may lack what was written meanwhile
	Unpulled    int           `json:"unpulled_routes"`    // it has restarted, and serves these only once it has pulled them
	ClockOffset time.Duration `json:"clock_offset_ns"`    // from the cluster's time
	Old         *OldBytes     `json:"format_1,omitempty"` // nil once it holds nothing in that format
}

// MissesFiles reports whether a server that runs may lack files, because it lags or its disk is or was full.
func (s *Server) MissesFiles() bool { return s.Health != Down && (s.Full || s.CatchingUp || s.Lagging) }

// Plan is one recent plan in a Status.
type Plan struct {
	Moved
	Pending   int  `json:"pending"` // its windows that are not yet fixed, hand-backs included, and groups that have yet to move
	Overdue   int  `json:"overdue"` // those of them whose start has passed
	Cancelled bool `json:"cancelled"`
	Complete  bool `json:"complete"` // nothing is pending, and every handover that it began is complete
	// Undone says that a drain's server has been put back in service.
	Undone bool `json:"undone,omitempty"`
	// KeptFor says what else a drain waits for, once its server has no slots left.
	KeptFor []string `json:"kept_for,omitempty"`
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
	Exposed  int `json:"exposed"`  // serving, but one more fault could leave it without a quorum
	Lent     int `json:"lent"`     // with a stand-in for an owner
	Crowded  int `json:"crowded"`  // with two owners in one zone, though another zone has none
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

// HoldUp returns nil if the cluster has reached a state.
func (s *Status) HoldUp(until State) error {
	routes, groups := s.Awaited.For(until)
	switch {
	case routes+groups > 0:
		return fmt.Errorf("%d of %d routes and %d of %d groups are not %s (%s)",
			routes, s.Routes.Total, groups, s.Groups.Total, until, strings.Join(s.Causes(), "; "))
	case until == Complete && s.Auditing:
		return errors.New("a damaged piece had no other copy, and an audit is looking for files that are lost")
	case until == Complete && s.Lost > 0:
		return fmt.Errorf("lost files, which `baton audit` names, have yet to be deleted or written again: %d. %s", s.Lost, LostVersions)
	}
	return nil
}

// Causes has a phrase for each thing that keeps routes and groups from being complete.
func (s *Status) Causes() (phrases []string) {
	const plansNamed = 3
	for _, p := range s.Plans {
		switch {
		case p.Pending == 0 || len(phrases) == plansNamed:
		case p.Start.After(s.Time):
			phrases = append(phrases, fmt.Sprintf("plan %s starts at %s", p.Plan, p.Start.UTC().Format(time.RFC3339)))
		case p.Overdue > 0:
			phrases = append(phrases, fmt.Sprintf("plan %s is overdue", p.Plan))
		case p.End.After(s.Time):
			phrases = append(phrases, fmt.Sprintf("plan %s hands back at %s", p.Plan, p.End.UTC().Format(time.RFC3339)))
		default:
			phrases = append(phrases, fmt.Sprintf("plan %s is under way", p.Plan))
		}
	}
	if s.Frozen != "" {
		phrases = append(phrases, s.Frozen)
	}
	phrases = append(phrases, s.Stopped.Advice()...)
	phrases = append(phrases, s.Troubles()...)
	if s.Routes.Migrating > 0 {
		phrases = append(phrases, fmt.Sprint("migrating from format 1: ", s.Routes.Migrating))
		phrases = append(phrases, s.MigrationTroubles()...)
	}
	if crowding := s.Crowding(); crowding != "" {
		phrases = append(phrases, crowding)
	}
	if len(phrases) == 0 {
		return []string{"handovers and repair are under way"}
	}
	return phrases
}

// Crowding says what the loss of one zone would needlessly stop, if anything.
func (s *Status) Crowding() string {
	if s.Routes.Crowded+s.Groups.Crowded == 0 {
		return ""
	}
	return fmt.Sprintf("%d routes and %d groups have two copies in one zone, and move apart once another zone has a server that is up and has room",
		s.Routes.Crowded, s.Groups.Crowded)
}

// Troubles names the servers that keep routes and groups short of copies, with a phrase for each cause.
func (s *Status) Troubles() (phrases []string) {
	add := func(cause string, has func(Server) bool) {
		var names []string
		for _, server := range s.Servers {
			if has(server) {
				names = append(names, server.Name)
			}
		}
		if len(names) > 0 {
			phrases = append(phrases, fmt.Sprintf("%s: %v", cause, names))
		}
	}
	add("servers down", func(v Server) bool { return v.Health == Down })
	add("disks full", func(v Server) bool { return v.MissesFiles() && v.Full })
	add("catching up after a full disk", func(v Server) bool { return v.MissesFiles() && !v.Full && v.CatchingUp })
	add("catching up", func(v Server) bool {
		return v.Health != Down && !v.Full && !v.CatchingUp && (v.Lagging || v.Unpulled > 0)
	})
	add("with a failed disk", func(v Server) bool { return v.Health != Down && v.FailedDisks() > 0 })
	add("missing pieces", func(v Server) bool { return v.Health != Down && v.MissingPieces > 0 })
	// No server finishes comparing a group while one of its members is down, so the down one is then the cause.
	if !slices.ContainsFunc(s.Servers, func(v Server) bool { return v.Health == Down && v.Slots > 0 }) {
		add("still comparing their groups", func(v Server) bool { return v.Health != Down && v.MissingPieces == 0 && v.Unfinished > 0 })
	}
	return append(phrases, s.Groups.Reasons()...)
}

// Erasing says where deleted files may outlast erase-within.
type Erasing struct {
	// Routes counts those whose floors are too old. They keep deleted names, and their former owners keep records.
	Routes int `json:"late_routes"`
	// Servers names those that have not erased in time what they dropped, keep a damaged store, or have long been down.
	Servers []string `json:"late_servers,omitempty"`
}

// Late reports whether anything is.
func (e Erasing) Late() bool { return e.Routes > 0 || len(e.Servers) > 0 }

// OldBytes is what a server has yet to migrate from format 1.
type OldBytes struct {
	Bytes int64 `json:"bytes"` // an upper bound
	// Stuck counts the files that could not be migrated at the last attempt, and Problem says why for one of them.
	Stuck   int    `json:"stuck"`
	Problem string `json:"problem,omitempty"`
}

// MigrationTroubles has a phrase for each server that is stuck on files of format 1.
func (s *Status) MigrationTroubles() (phrases []string) {
	for _, server := range s.Servers {
		if old := server.Old; old != nil && old.Stuck > 0 {
			phrases = append(phrases, fmt.Sprintf("%s cannot migrate %d of its files, such as %s", server.Name, old.Stuck, old.Problem))
		}
	}
	return phrases
}

// Departed is a server that has left the cluster.
type Departed struct {
	Name string `json:"name"`
	// WrittenOff says that a salvage has given it up, and that it has not started since.
	WrittenOff bool `json:"written_off"`
}
