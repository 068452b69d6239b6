package api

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

// Logged is the arguments of a command that say what the record of changes is to show. Of any other command it
// shows only the name, so that no secret can reach it.
type Logged interface {
	// Arguments returns the arguments as they would be typed, or false to stay out of the record.
	Arguments() (string, bool)
}

func flagText[T comparable](name string, value T) string {
	var unset T
	if value == unset {
		return ""
	}
	return fmt.Sprintf(" --%s %v", name, value)
}

// Arguments implements Logged.
func (o Order) Arguments() (string, bool) {
	if !o.At.IsZero() {
		return "--at " + o.At.Format(time.RFC3339), true
	}
	return "--in " + o.In.String(), true
}

func (o Order) withStart(arguments string) (string, bool) {
	start, _ := o.Arguments()
	return strings.TrimSpace(arguments + " " + start), true
}

// Arguments implements Logged.
func (m *Move) Arguments() (string, bool) {
	return m.Order().withStart(flagText("routes", m.Routes) + flagText("bucket", m.Bucket) + flagText("from", m.From) +
		flagText("to", m.To) + flagText("replace", m.Replace) + flagText("for", m.For))
}

// Arguments implements Logged.
func (s Split) Arguments() (string, bool) { return s.withStart(s.Bucket) }

// Arguments implements Logged.
func (d Drain) Arguments() (string, bool) { return d.withStart(d.Server) }

// Arguments implements Logged.
func (u Undrain) Arguments() (string, bool) { return u.Server, true }

// Arguments implements Logged.
func (c Cancel) Arguments() (string, bool) { return c.Plan, true }

// Arguments implements Logged.
func (s Salvage) Arguments() (string, bool) { return strings.Join(s.Servers, " "), true }

// Arguments implements Logged. It leaves out the steps that only advance a redeploy, which would otherwise fill the record.
func (s RedeployStep) Arguments() (string, bool) {
	if s.Action == StepAbort {
		return "--abort", true
	}
	return "", s.Action == StepClaim
}
