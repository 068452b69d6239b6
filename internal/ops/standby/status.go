package standby

import (
	"context"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
)

// Status is how far a standby has come.
type Status struct {
	Reach
	// LagSeconds is the age of Resolved.
	LagSeconds *float64 `json:"lag_seconds"`
	// LostFiles counts those whose bytes the standby knows that it has lost. Resolved is nil while there are any.
	LostFiles int64 `json:"lost_files"`
	// Kept names, as BUCKET/KEY, up to maxKept of each partition's KeptFiles. BUCKET/ is a whole bucket, which counts as one.
	Kept       []string          `json:"kept"`
	Partitions []PartitionStatus `json:"partitions"`
}

// Reach describes a standby, or one of its partitions.
type Reach struct {
	// Resolved is nil until a first copy is whole. The standby has every write that was acknowledged before it.
	Resolved     *time.Time `json:"resolved"`
	OwedFiles    int        `json:"owed_files"`
	OwedListings int        `json:"owed_listings"`
	KeptFiles    int        `json:"kept_files"`
}

// PartitionStatus is one partition's share of a Status.
type PartitionStatus struct {
	Part int `json:"part"`
	Reach
	Worker string `json:"worker"`
}

// under withdraws what a partition has claimed before the last break in the standby's own history.
func (s summary) under(standby *config.Config) summary {
	if s.Breaks.Standby != standby.Site.BrokenAt {
		s.Resolved, s.Drained = time.Time{}, 0
	}
	return s
}

func total(all [partitions]summary, standby *config.Config) summary {
	sum := all[0].under(standby)
	for _, s := range all[1:] {
		s = s.under(standby)
		sum.Resolved, sum.Drained = earlier(sum.Resolved, s.Resolved), min(sum.Drained, s.Drained)
		sum.OwedFiles += s.OwedFiles
		sum.OwedListings += s.OwedListings
		sum.Kept += s.Kept
	}
	return sum
}

func (s summary) reach() Reach {
	r := Reach{OwedFiles: s.OwedFiles, OwedListings: s.OwedListings, KeptFiles: s.Kept}
	if !s.Resolved.IsZero() {
		r.Resolved = &s.Resolved
	}
	return r
}

// Status needs neither the source nor a worker.
func (s *Site) Status(ctx context.Context) (*Status, error) {
	own, err := s.standbyConfig(ctx)
	if err != nil {
		return nil, err
	}
	return s.statusUnder(ctx, own)
}

func (s *Site) standbyConfig(ctx context.Context) (*config.Config, error) {
	own, err := s.config(ctx)
	if err == nil && !own.Site.Standby {
		return nil, fmt.Errorf("%s is a primary, and not a standby", s.Name)
	}
	return own, err
}

func (s *Site) statusUnder(ctx context.Context, own *config.Config) (*Status, error) {
	all, err := s.loadPartitions(ctx, own.Site.RoleAt)
	if err != nil {
		return nil, err
	}
	whole, statusErr := s.Admin.Status() // a promotion must not depend on this
	status := &Status{Kept: []string{}}
	if statusErr == nil {
		status.LostFiles = whole.Lost
	}
	var summaries [partitions]summary
	for part, p := range all {
		if statusErr != nil || status.LostFiles > 0 {
			p.Resolved = time.Time{}
		}
		summaries[part] = p.summary
		status.Partitions = append(status.Partitions, PartitionStatus{part, p.under(own).reach(), p.Worker})
		for _, name := range p.KeptBuckets {
			status.Kept = append(status.Kept, name+"/")
		}
		for _, f := range p.Files {
			if f.KeptIn != "" {
				status.Kept = append(status.Kept, f.KeptIn+"/"+f.Key)
			}
		}
	}
	slices.Sort(status.Kept)
	status.Reach = total(summaries, own).reach()
	if status.Resolved != nil {
		status.LagSeconds = new(time.Since(*status.Resolved).Seconds())
	}
	return status, nil
}

// loadPartitions has a zero value for each partition that has not begun in this term.
func (s *Site) loadPartitions(ctx context.Context, term config.Version) (all [partitions]saved, _ error) {
	err := eachPartition(ctx, func(ctx context.Context, part int) error {
		_, err := s.load(ctx, partitionFile(part), &all[part])
		if all[part].Term != term {
			all[part] = saved{}
		}
		return err
	})
	return all, err
}
