package s3

import (
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/object"
)

// plainID returns the id of the version that a delete names, unless it has a condition.
func (k keyToDelete) plainID() (none record.Ballot) {
	if ref, ok := record.ParseVersionRef(k.VersionID); ok && k.ETag == nil && k.Unknown == nil {
		return ref.ID
	}
	return none
}

// removeTogether takes the places of one key's deletes in a request. It removes the noncurrent versions among them, a
// page in each round, and notes their outcomes. It returns the other places.
func (q *request) removeTogether(
	files []keyToDelete, writes []object.Write, places []int, done []deleted, failures []error,
) (left []int) {
	key := files[places[0]].Key
	if len(places) == 1 || q.checkDeleted(key) != nil {
		return places
	}
	for page := range slices.Chunk(places, record.MostGone) {
		order := object.Removals{Bucket: q.Bucket, Key: key}
		for _, i := range page {
			if id := files[i].plainID(); !id.IsZero() {
				order.IDs, order.Sight = append(order.IDs, id), writes[i].Sight
			}
		}
		var removed object.Removed
		err := q.refuseUnlogged()
		if err == nil && len(order.IDs) > 0 {
			removed, err = q.Backend.RemoveNoncurrent(q.caller, order)
		}
		for _, i := range page {
			id := files[i].plainID()
			wasMarker, gone := removed[id]
			if id.IsZero() || err == nil && !gone {
				left = append(left, i)
				continue
			}
			q.logDeletion(key, record.VersionRef{ID: id}, err)
			failures[i] = q.doubtIfShared(err)
			if wasMarker {
				done[i].marker.ID = id
			}
		}
	}
	return left
}
