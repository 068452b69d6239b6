package api

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/wire"
)

// DefaultRows and MaxRows are for the lists of `baton top` and `baton trace`.
const (
	DefaultRows = 20
	MaxRows     = 1000
)

// LongestReading bounds the span of a reading of `baton top`.
const LongestReading = 30 * time.Minute

// ActivityQuery asks for a Top, or for TracedCalls.
type ActivityQuery struct {
	Rows int
	// Keys asks for files' keys too.
	Keys bool
	// Bucket and Over pick the calls of a trace.
	Bucket string
	Over   time.Duration
}

// Check reports what is wrong with the query.
func (q ActivityQuery) Check() error {
	switch {
	case q.Rows < 1 || q.Rows > MaxRows:
		return fmt.Errorf("--rows must be from 1 to %d, not %d", MaxRows, q.Rows)
	case q.Over < 0:
		return errors.New("--over must not be negative")
	}
	return nil
}

// TracedCall is one server's account of an S3 call. The attempts of a gateway's call share their RequestID.
type TracedCall struct {
	Time        time.Time `json:"time"` // when the wait began
	RequestID   string    `json:"request_id"`
	TraceParent string    `json:"traceparent,omitempty"`
	Server      string    `json:"server"`
	Operation   string    `json:"operation"`
	Bucket      string    `json:"bucket"`
	Key         string    `json:"key,omitempty"`
	Session     string    `json:"session,omitempty"`
	Status      int       `json:"status"`
	Error       string    `json:"error,omitempty"`
	// Abandoned says that the caller had hung up, as a gateway does once another server has answered.
	Abandoned bool               `json:"abandoned,omitempty"`
	Wait      float64            `json:"ms"`
	Steps     map[string]float64 `json:"steps"`
	WaitedFor []string           `json:"waited_for"`
}

// TracedCallOf converts a server's answer.
func TracedCallOf(c wire.TracedCall) TracedCall {
	steps := map[string]float64{}
	for _, step := range c.Steps {
		steps[step.Name] = Milliseconds(step.Took)
	}
	return TracedCall{
		Session: c.Session,
		Time:    c.Began.Std(), RequestID: c.RequestID, TraceParent: c.TraceParent, Server: c.Server, Operation: c.Operation, Bucket: c.Bucket, Key: c.Key,
		Status: c.Status, Error: c.Code, Abandoned: c.Abandoned, Wait: Milliseconds(c.Wait), Steps: steps, WaitedFor: append([]string{}, c.WaitedFor...),
	}
}
