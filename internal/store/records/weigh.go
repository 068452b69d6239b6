package records

import "baton.example/baton/internal/proto/record"

// Weighing is what the store has of a span at one instant.
type Weighing struct {
	// Weight is that of the span's live records if Exact is set. Otherwise it is that of all that the store has of the
	// bucket, which is no less.
	Weight record.Weight
	Exact  bool
	// Grown is the sum of every rise in Weight since the span has been counted by slices.
	Grown record.Weight
	// Records has that of each name that was asked for, without its inline body.
	Records []record.Record
}

func (r sizeRow) weight() record.Weight {
	return record.Weight{Files: r.Files, Bytes: r.Bytes, Records: r.Files + r.Parts}
}

// Weigh counts a span, and reads the records of some of its names in the same instant.
// If the count is not exact, it begins the scan that will make it so.
func (s *Store) Weigh(span record.Span, names []string) (w Weighing, err error) {
	if !span.Whole() || s.Erasing(span.Bucket) {
		s.CountBySlices(span.Bucket)
	}
	// This reading brings the rows into the cache, so that commits do not wait for the disk under the lock.
	if _, err := s.recordsOf(span.Bucket, names); err != nil {
		return w, err
	}
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	w.Weight, w.Exact = s.sizes.of(span.Bucket).weight(), span.Whole() && !s.Erasing(span.Bucket)
	if c, known := s.CountOf(span); known {
		w.Weight, w.Exact = sizeRow{Files: c.Files, Bytes: c.Bytes, Parts: c.Parts}.weight(), true
		for _, grown := range s.sliced.get(span.Bucket).grown[span.From>>sliceShift : span.To>>sliceShift+1] {
			w.Grown = w.Grown.Plus(grown)
		}
	}
	w.Records, err = s.recordsOf(span.Bucket, names)
	return w, err
}

func (s *Store) recordsOf(bucket record.BucketID, names []string) ([]record.Record, error) {
	all := make([]record.Record, len(names))
	for i, name := range names {
		row, err := s.entryRow(record.Key{Bucket: bucket, Name: name})
		if err != nil {
			return nil, err
		}
		all[i] = row.Record
	}
	return all, nil
}
