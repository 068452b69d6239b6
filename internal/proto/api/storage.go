package api

import (
	"fmt"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
)

// Coded is the state in which the cluster is Complete, and no blob is overdue for coding.
const Coded State = "coded"

// Storage says how the files' bytes are kept.
type Storage struct {
	Code      string `json:"code"`                 // that groups get now, or "none"
	WhyCopies string `json:"why_copies,omitempty"` // why that is none, although the setting asks for one

	FileBytes   int64 `json:"file_bytes"`   // of all blobs, garbage included, and of the records, in which small files are kept
	CodedBytes  int64 `json:"coded_bytes"`  // the part of those that is coded
	StoredBytes int64 `json:"stored_bytes"` // of all their copies and shards

	// BacklogBytes is about how much is older than code-after and still in copies.
	// The oldest of it has been so for PausedOverdue in the paused groups, and for Overdue in the others.
	BacklogBytes  int64         `json:"backlog_bytes"`
	Overdue       time.Duration `json:"overdue_ns"`
	PausedOverdue time.Duration `json:"paused_overdue_ns"`
	// AgeUnknown says that some of it is older than this controller, and may have been overdue for longer.
	AgeUnknown   bool `json:"age_unknown,omitempty"`
	WideGroups   int  `json:"wide_groups"`
	NarrowGroups int  `json:"narrow_groups"` // they have blobs that are due, and no slots for shards yet
	PausedGroups int  `json:"paused_groups"` // wide, and on too few servers, hosts or zones to code further blobs

	// FailuresTolerated is how many more servers may fail without the loss of any file, by its record or by a blob.
	// It is -1 if one cannot be read now. CodedFailuresTolerated is the same for coded files, if there are any.
	FailuresTolerated      int  `json:"failures_tolerated"`
	CodedFailuresTolerated *int `json:"coded_failures_tolerated,omitempty"`
	// Blobs has the same for the blobs alone. A blob is of no use without its record, which has three copies under any code.
	Blobs BlobMargins `json:"blobs"`

	Repair Repair `json:"repair"`
}

// BlobMargins say how many more servers may fail without the loss of any blob, and of any coded one.
type BlobMargins struct {
	Any   int  `json:"any"`
	Coded *int `json:"coded,omitempty"`
}

// AddRecords takes the size of all records, and the margin of the weakest, into figures that cover the blobs.
func (s *Storage) AddRecords(bytes int64, margin int) {
	s.FileBytes, s.StoredBytes = s.FileBytes+bytes, s.StoredBytes+bytes*int64(len(config.Owners{}))
	s.Blobs = BlobMargins{s.FailuresTolerated, s.CodedFailuresTolerated}
	s.FailuresTolerated = min(s.FailuresTolerated, margin)
	if coded := s.Blobs.Coded; coded != nil {
		s.CodedFailuresTolerated = new(min(*coded, margin))
	}
}

// Repair is the fetching and rebuilding of pieces, after a failure or for a move. The last two are zero until there is progress.
type Repair struct {
	BytesLeft      int64         `json:"bytes_left"`
	BytesPerSecond int64         `json:"bytes_per_second"`
	TimeLeft       time.Duration `json:"time_left_ns"`
}

// CodingHoldUp returns nil if every blob that was due for coding that long ago is coded or gone.
func (s *Status) CodingHoldUp(ago time.Duration) error {
	if max(s.Storage.Overdue, s.Storage.PausedOverdue) <= ago && !s.Storage.AgeUnknown {
		return nil
	}
	causes := s.Troubles()
	if n := s.Storage.NarrowGroups; n > 0 {
		causes = append(causes, fmt.Sprint("groups that have yet to get servers with room for their shards: ", n))
	}
	if n := s.Storage.PausedGroups; n > 0 {
		causes = append(causes, fmt.Sprint("groups on too few servers, hosts or zones to code: ", n))
	}
	if len(causes) == 0 {
		causes = []string{"coding is under way"}
	}
	return fmt.Errorf("blobs that are due are not coded yet (%s)", strings.Join(causes, "; "))
}
