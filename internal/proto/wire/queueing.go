package wire

import "baton.example/baton/internal/proto/record"

// callWork stands for the costs of a call that do not depend on its size, in bytes.
const callWork = 32 << 10

// Team returns the bucket in whose turn the request is served, or zero.
func (r *Request) Team() record.BucketID {
	switch {
	case r.Query != nil:
		return r.Query.Key.Bucket
	case r.Copy() != nil:
		return r.Copy().Key.Bucket
	}
	return r.For
}

// Copy returns nil unless the request has a copy stored, from its Payload or from a push.
func (r *Request) Copy() *PutCopy {
	if r.PutPush != nil {
		return &r.PutPush.Copy
	}
	return r.PutCopy
}

// Work estimates what the request costs, in bytes.
func (r *Request) Work() int64 { return callWork + int64(r.Payload.Len()) + r.FetchedBytes() }

// Urgent reports whether the request ends work that has begun, or keeps the cluster together. Putting it off would
// save nothing, and hold up others. So it waits in no queue behind new work, and none refuses it.
func (r *Request) Urgent() bool {
	if q := r.Query; q != nil {
		return !q.Joins && (q.Intent == Promise || q.Intent == Turn)
	}
	return kinds[r.Kind()].urgent
}
