package record

import (
	"fmt"
)

//msgp:vartuple Weight Hold Holds

// Weight is what records count for under a quota. Files and parts both count as records.
type Weight struct{ Files, Bytes, Records int64 }

// WeightOf counts a multipart file's bytes with its parts, so that they count from their upload on, and only once.
// A delete marker counts as an empty file.
func WeightOf(name string, r *Record) Weight {
	switch {
	case !r.HasVersion(), r.History != nil && !r.History.Restored.IsZero(): // its row counts
		return Weight{}
	case name == metersMark:
		return Weight{}
	case IsPart(name):
		return Weight{Bytes: r.Size, Records: 1}
	case r.Manifest != nil:
		return Weight{Files: 1, Records: 1}
	}
	return Weight{Files: 1, Bytes: r.Size, Records: 1}
}

// Plus returns the sum.
func (w Weight) Plus(o Weight) Weight {
	return Weight{w.Files + o.Files, w.Bytes + o.Bytes, w.Records + o.Records}
}

// Minus returns the difference.
func (w Weight) Minus(o Weight) Weight {
	return Weight{w.Files - o.Files, w.Bytes - o.Bytes, w.Records - o.Records}
}

// Max returns the greater of each field.
func (w Weight) Max(o Weight) Weight {
	return Weight{max(w.Files, o.Files), max(w.Bytes, o.Bytes), max(w.Records, o.Records)}
}

// Min returns the lesser of each field.
func (w Weight) Min(o Weight) Weight {
	return Weight{min(w.Files, o.Files), min(w.Bytes, o.Bytes), min(w.Records, o.Records)}
}

// Hold is the room under a quota that one write holds until its record has landed, or can no longer win.
type Hold struct {
	ID   uint64 // random
	Name string
	Size int64
	// The record is sent only with a ballot up to Ceiling, and under a window that was fixed by the config Config.
	Ceiling Ballot
	Config  uint64
	// Adds is above zero in each way in which the write may make the bucket grow.
	Adds Weight
	// Since is when the write first asked for room, in Unix nanoseconds. It only decides which rival goes first.
	Since int64
	// Keeps says that the bucket has versions, so that the write frees nothing of the value that it replaces.
	Keeps bool
}

// Holds is the room that one server holds in one bucket. It is stored in a tombstone, which counts for no quota and
// shows in no listing.
type Holds struct {
	Writes []Hold
	// Share is what the server may admit without a hold, while the bucket's quota comes to Limit.
	Share, Limit Weight
	// Config is no lower than that of any of the server's writes, with a hold or without.
	Config uint64
}

const holdsHeader = "holds"

// Record returns the tombstone that stores h.
func (h *Holds) Record() (Record, error) {
	data, err := h.MarshalMsg(nil)
	return Record{Meta: Meta{Headers: []Header{{holdsHeader, string(data)}}}}, err
}

// HoldsIn returns what a record under HoldsPrefix stores.
func HoldsIn(r *Record) (h Holds, err error) {
	for _, header := range r.Meta.Headers {
		if header.Name != holdsHeader {
			continue
		}
		if _, err := h.UnmarshalMsg([]byte(header.Value)); err != nil {
			return h, fmt.Errorf("decoding a server's holds: %w", err)
		}
	}
	return h, nil
}
