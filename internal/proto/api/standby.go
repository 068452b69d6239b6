package api

import (
	"fmt"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// The commands behind `baton standby`. Each is answered with an empty object.
const (
	CommandDemote        = "standby demote"  // takes a RoleOrder
	CommandPromote       = "standby promote" // takes a RoleOrder
	CommandAcceptBreak   = "standby accept"  // takes a RoleOrder
	CommandCarryTeams    = "standby teams"   // takes CarriedTeams
	CommandRenewBucket   = "standby renew"   // takes a RenewBucket
	CommandReportStandby = "standby report"  // takes a StandbyReport
)

// RoleOrder changes a cluster's role, or what it accepts of its source.
type RoleOrder struct {
	// RoleAt is the cluster's, as the sender saw it. So an order that was held up cannot undo a later one.
	RoleAt    config.Version   `json:"role_at"`
	Following config.Following `json:"following"`
	// IfEmpty refuses to demote a cluster that has been given a bucket meanwhile, which its workers would delete.
	IfEmpty bool `json:"if_empty,omitempty"`
}

// RenewBucket asks for windows on all of a bucket's routes that are fixed after a version.
type RenewBucket struct {
	Bucket record.BucketID `json:"bucket"`
	After  config.Version  `json:"after"`
}

// Arguments implements Logged. Resyncs would fill the record.
func (*RenewBucket) Arguments() (string, bool) { return "", false }

// CarriedTeams is a page of the differences between a source's teams and its standby's (rule S6).
type CarriedTeams struct {
	// Base is the standby's Site, from a config that was read before the source's. If it has changed, nothing is done.
	// So the source's configs are carried in their order, however long a worker has paused.
	Base   config.Site  `json:"base"`
	Source config.Point `json:"source"`
	// Broken says that the source's history has a break. That is recorded, and Source is not.
	Broken bool `json:"broken,omitempty"`
	// Cleared is a version of the source's config up to which its doubts have turned out to be no loss.
	Cleared config.Version `json:"cleared,omitempty"`
	// Reign is the source's, and so is Calendar unless the standby has that already (rule S10).
	Reign    uint32           `json:"reign,omitempty"`
	Calendar *config.Calendar `json:"calendar,omitempty"`

	// Revoke has the tokens of keys, which the standby need not have.
	Revoke  []uint64        `json:"revoke,omitempty"`
	Buckets []CarriedBucket `json:"buckets,omitempty"`
	// Keys name the standby's buckets in their grants.
	Keys []config.Key `json:"keys,omitempty"`
	// Drop has the keys that the source lacks, and has not revoked.
	Drop []config.KeyID `json:"drop,omitempty"`
}

// Arguments implements Logged. The source's record of changes says who gave the orders.
func (*CarriedTeams) Arguments() (string, bool) { return "", false }

// CarriedBucket is a bucket that the standby lacks, or has with other settings.
type CarriedBucket struct {
	Name     string      `json:"name"`
	Identity config.Time `json:"identity"`
	// Options are encoded as in a config, since JSON would alter a policy that is not UTF-8.
	Options []byte `json:"options"`
	// Removed, unless it is nil, is all that an import must not give the bucket.
	Removed []config.Removable `json:"removed,omitzero"`
}

// StandbyReport is what a worker says of the whole standby.
type StandbyReport struct {
	// Resolved is zero until the first full copy has ended.
	Resolved     time.Time `json:"resolved,omitzero"`
	OwedFiles    int       `json:"owed_files"`
	OwedListings int       `json:"owed_listings"`
	// Kept counts the files that the source no longer has, and that wait for an operator to accept that.
	Kept int `json:"kept"`
	// Broken says that the source's history has a break that nobody has accepted.
	Broken bool `json:"broken"`
	// MissingSecrets has a sentence for each site whose secret file lacks a line of the other's.
	MissingSecrets []string `json:"missing_secrets,omitempty"`
}

// Standby is the part of a Status that only a standby has.
type Standby struct {
	Source uint64 `json:"source,string"`
	// Reported says that a worker has reported to this controller.
	Reported bool `json:"reported"`
	StandbyReport
	// Lag is the time since Resolved, or nil if that is not known.
	Lag *float64 `json:"lag_seconds"`
}

// Summary says how far behind the standby is.
func (s *Standby) Summary() string {
	const role = "This cluster is a standby, and serves no clients. "
	switch {
	case !s.Reported:
		return role + "No worker has reported: is `baton standby run` running?"
	case s.Lag == nil:
		return role + "Its first full copy has not ended."
	}
	return role + fmt.Sprintf("It is %.1f s behind.", *s.Lag)
}

// Alarms are what an operator must see to.
func (s *Standby) Alarms() (alarms []string) {
	if s.Broken || s.Kept > 0 {
		alarms = append(alarms, "The first site may have lost writes, so the standby keeps its own copies: "+
			"see `baton standby status`.")
	}
	return append(alarms, s.MissingSecrets...)
}
