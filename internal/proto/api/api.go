// Package api defines the operator's commands: their arguments and their results.
//
// Both travel as JSON in the payloads of wire.Admin, and the results are also what --json prints.
package api

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/config"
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
	// Disk is the one that it empties.
	Disk *DiskOf `json:"disk,omitempty"`
}

// DiskOf names one of a server's disks.
type DiskOf struct {
	Server config.ServerID `json:"server_id"`
	Dir    string          `json:"dir"`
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
	// Disk stays in use, since no other plan is to empty it.
	Disk *DiskOf `json:"disk,omitempty"`
}
