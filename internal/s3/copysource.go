package s3

import (
	"context"
	"io"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/sys/turns"
)

// sourceSink passes a copy's source on to its write. It is a blob.Sink.
//
// A copy lasts as long as its write, so sources have a budget of their own, apart from downloads. While others wait
// for that budget, a copy takes its memory blob by blob, and in turn with them.
type sourceSink struct {
	to     io.Writer
	ctx    context.Context
	spend  func(turns.Work)
	bucket string
	budget *budget.Budget
	memory budget.Share // zero if the source is too small to count
	left   int64        // the bytes not yet written
}

// admitSource waits for the memory of a source's first blob.
func (q *request) admitSource(length int64) (_ *sourceSink, err error) {
	s := &sourceSink{ctx: q.R.Context(), spend: q.Spend, bucket: q.Bucket, budget: q.sources, left: length}
	if length > budget.FreeBytes {
		s.memory, err = q.AwaitShare(s.budget, s.bucket, min(length, record.MaxBlobSize), q.limits.Admission)
	}
	return s, err
}

func (s *sourceSink) Write(p []byte) (int, error) {
	n, err := s.to.Write(p)
	s.left -= int64(n)
	s.spend(admission.OfBytes(int64(n)))
	return n, err
}

func (s *sourceSink) KeepingUp() bool {
	return s.memory.Bytes() == 0 || !s.budget.Contended() && s.memory.TryReadAhead(s.left-s.memory.Bytes())
}

func (s *sourceSink) CatchUp() (err error) {
	if s.memory.Bytes() > 0 && s.budget.Contended() {
		s.memory.Release()
		s.memory, err = s.budget.Await(s.ctx, s.bucket, record.MaxBlobSize)
	}
	return err
}
