package history

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Fault names the way in which a promise was broken. Where several fit, the checker picks the likeliest.
type Fault string

// The faults.
const (
	LostWrite      Fault = "lost write"
	StaleRead      Fault = "stale read"
	Resurrection   Fault = "resurrection"
	UndoneWrite    Fault = "undone write"
	TwoWinners     Fault = "two winners"
	VersionOrder   Fault = "version order"
	WrongBytes     Fault = "wrong bytes"
	Phantom        Fault = "phantom write"
	BadListing     Fault = "bad listing"
	WrongCondition Fault = "wrong condition"
	WrongVersions  Fault = "wrong versions"
	LongRefusal    Fault = "long refusal"
	// Inconclusive means that the checker could not decide. It is never a pass.
	Inconclusive Fault = "inconclusive"
)

// Violation is one broken promise.
type Violation struct {
	Fault    Fault    `json:"fault"`
	Key      string   `json:"key"`
	Why      string   `json:"why"`
	Evidence []string `json:"evidence,omitempty"` // the operations that show it, one a line
}

func (v Violation) String() string {
	return strings.Join(append([]string{fmt.Sprintf("%s on %s: %s", v.Fault, v.Key, v.Why)}, v.Evidence...), "\n    ")
}

// Refusal is a time during which clients kept trying to read a key, or to write it, and none got an answer.
type Refusal struct {
	Key    string        `json:"key"`
	From   time.Duration `json:"from_ns"`
	Length time.Duration `json:"length_ns"`
}

// Report is the verdict on a history.
type Report struct {
	Keys       int `json:"keys"`
	Operations int `json:"operations"`
	Listings   int `json:"listings"`
	// Unknown counts the writes whose outcome the client never learned.
	Unknown int `json:"unknown_writes"`
	// Versioned counts the answers that carried a version.
	Versioned      int     `json:"versioned"`
	LongestRefusal Refusal `json:"longest_refusal"`
	// Broken counts all violations. Violations holds the first maxViolations.
	Broken     int         `json:"broken"`
	Violations []Violation `json:"violations,omitempty"`
}

const maxViolations = 10

// Add takes nil for no violation.
func (r *Report) Add(v *Violation) {
	if v == nil {
		return
	}
	r.Broken++
	if len(r.Violations) < maxViolations {
		r.Violations = append(r.Violations, *v)
	}
}

// Err returns nil if every promise held, and otherwise explains what went wrong.
func (r Report) Err() error {
	if r.Broken == 0 {
		return nil
	}
	text := fmt.Sprintf("%d violations in %d operations on %d keys", r.Broken, r.Operations, r.Keys)
	for _, v := range r.Violations {
		text += "\n  " + v.String()
	}
	return errors.New(text)
}

func (v Value) String() string {
	switch v {
	case Absent:
		return "no file"
	case Garbled:
		return "garbled content"
	default:
		return fmt.Sprintf("value %d", uint64(v))
	}
}

func (k Kind) String() string { return [...]string{"PUT", "DELETE", "GET", "HEAD", "LIST"}[k] }

func (t *timeline) describe(e *event) string {
	text := fmt.Sprintf("%.6fs to %.6fs  %s", e.start.Seconds(), e.end.Seconds(), e.kind)
	if !e.writes() {
		text += " found"
	}
	if e.kind != Delete {
		text += " " + e.value.String()
	}
	text += [...]string{Always: "", IfAbsent: " if absent", IfMatch: " if it holds " + e.match.String()}[e.condition]
	if e.writes() {
		text += [...]string{OK: ": acknowledged", Unknown: ": outcome unknown", Refused: ": refused",
			ConditionFailed: ": condition failed", Abandoned: ": abandoned"}[e.outcome]
	}
	if e.version != 0 {
		text += ", version " + t.version(e)
	}
	return text
}
