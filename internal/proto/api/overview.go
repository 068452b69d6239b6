package api

import (
	"time"

	"baton.example/baton/internal/proto/record"
)

// CommandOverview answers with an Overview.
const CommandOverview = "overview"

// Overview is all that the console shows. Its size grows with the servers, and not with the routes.
type Overview struct {
	*Status
	Boundaries []Boundary         `json:"boundaries"`
	Traffic    Traffic            `json:"traffic"`
	ByServer   map[string]Traffic `json:"traffic_by_server"`
	Changes    []Change           `json:"changes"`
	Busiest    []BusyBucket       `json:"busiest"` // the busiest first
}

// BusyBucket is one of those whose records are asked for most.
type BusyBucket struct {
	ID   record.BucketID `json:"bucket_id"`
	Name string          `json:"name"`
	Ops  float64         `json:"ops"` // queries and commits a second at one owner of each route, added up
}

// The causes of a Boundary, beside the kinds of plan.
const (
	CauseLoan        = "loan"
	CauseHandBack    = "hand-back"
	CauseStandIn     = "stand-in"    // for a server that is silent, or that a redeploy is restarting
	CauseReplacement = "replacement" // of a dead server, or for a route that has outgrown its owners
	CauseRestart     = "restart"     // the same owners again, at once
	CauseRenewal     = "renewal"     // the same owners again, because it is time
)

// Boundary counts the windows that one cause opens, by how far they have come.
// Without a plan it has only the windows that are under way, and none is Complete.
type Boundary struct {
	Plan      string    `json:"plan,omitempty"`
	Cause     string    `json:"cause"`
	Order     string    `json:"order,omitempty"` // that made the plan, while the record of changes has it
	Start     time.Time `json:"start"`           // of the earliest
	Bytes     int64     `json:"bytes,omitempty"`
	Cancelled bool      `json:"cancelled,omitempty"`

	Scheduled int `json:"scheduled"`  // still to open, with nothing to copy
	Copying   int `json:"precopying"` // still to open, and the new owners copy ahead
	Settling  int `json:"settling"`   // open
	Settled   int `json:"settled"`
	Complete  int `json:"complete"`
	// OnLoan is those of Settled that cannot complete until a loan is handed back.
	OnLoan int `json:"on_loan"`
}

// Traffic is the S3 requests of the last second or so.
type Traffic struct {
	Rate   float64       `json:"rate"`
	Failed float64       `json:"failed_rate"`
	P50    time.Duration `json:"p50_ns"`
	P99    time.Duration `json:"p99_ns"`
	P999   time.Duration `json:"p999_ns"`
}
