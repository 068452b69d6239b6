package admin

import (
	"fmt"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
)

// CommandChanges takes a ChangesQuery, and answers with a list of Change, oldest first.
const CommandChanges = "changes"

// ChangesQuery asks for the latest changes.
type ChangesQuery struct {
	Last int `json:"last"`
}

// Change is an order that changed the config.
type Change struct {
	Version config.Version `json:"version"`
	Time    time.Time      `json:"time"`
	By      string         `json:"by"`
	Order   string         `json:"order"`
	Plan    string         `json:"plan,omitempty"`
}

// Audited is the arguments of a command that say what the record of changes is to show. Of any other command it
// shows only the name, so that no secret can reach it.
type Audited interface {
	// Audit returns the arguments as they would be typed, or false to stay out of the record.
	Audit() (string, bool)
}

// As returns a client whose orders are recorded under a name. Whoever holds the cluster's secret can give any name.
func (c *Client) As(name string) *Client {
	named := *c
	named.by = name
	return &named
}

// Changes returns the latest orders that changed the config.
func (c *Client) Changes(last int) ([]Change, error) {
	changes, err := call[[]Change](c, CommandChanges, ChangesQuery{Last: last}, patience)
	if err != nil {
		return nil, err
	}
	return *changes, nil
}

func flagText[T comparable](name string, value T) string {
	var unset T
	if value == unset {
		return ""
	}
	return fmt.Sprintf(" --%s %v", name, value)
}

// Audit implements Audited.
func (o Order) Audit() (string, bool) {
	if !o.At.IsZero() {
		return "--at " + o.At.Format(time.RFC3339), true
	}
	return "--in " + o.In.String(), true
}

func (o Order) auditAfter(arguments string) (string, bool) {
	start, _ := o.Audit()
	return strings.TrimSpace(arguments + " " + start), true
}

// Audit implements Audited.
func (m *Move) Audit() (string, bool) {
	return m.Order().auditAfter(flagText("routes", m.Routes) + flagText("bucket", m.Bucket) + flagText("from", m.From) +
		flagText("to", m.To) + flagText("replace", m.Replace) + flagText("for", m.For))
}

// Audit implements Audited.
func (s Split) Audit() (string, bool) { return s.auditAfter(s.Bucket) }

// Audit implements Audited.
func (d Drain) Audit() (string, bool) { return d.auditAfter(d.Server) }

// Audit implements Audited.
func (u Undrain) Audit() (string, bool) { return u.Server, true }

// Audit implements Audited.
func (c Cancel) Audit() (string, bool) { return c.Plan, true }

// Audit implements Audited.
func (s Salvage) Audit() (string, bool) { return strings.Join(s.Servers, " "), true }

// Audit implements Audited. It leaves out the steps that only advance a redeploy, which would otherwise fill the record.
func (s RedeployStep) Audit() (string, bool) {
	if s.Action == StepAbort {
		return "--abort", true
	}
	return "", s.Action == StepClaim
}
