package s3

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/turns"
)

// In a bucket without versions, the plain deletes of a DeleteObjects go in pages, whose keys share their messages.

// paged takes the places of a request's deletes, grouped by key. It puts the keys that have one plain delete into
// pages, by their hashes and so by their routes.
func (q *request) paged(files []keyToDelete, groups [][]int) batch {
	if q.found == nil || q.found.Versioning != record.Unversioned || len(groups) <= fewKeys {
		return batch{keys: groups}
	}
	named, hashes := map[string]int{}, make([]uint64, len(files))
	for i, file := range files {
		named[file.Key]++
		hashes[i] = record.Hash(file.Key)
	}
	var plain []int
	others := slices.DeleteFunc(groups, func(places []int) bool {
		file := files[places[0]]
		fits := named[file.Key] == 1 && file == keyToDelete{Key: file.Key} && q.checkDeleted(file) == nil
		if fits {
			plain = append(plain, places[0])
		}
		return fits
	})
	slices.SortFunc(plain, func(a, b int) int { return cmp.Compare(hashes[a], hashes[b]) })
	return batch{slices.Collect(slices.Chunk(plain, wire.MostKeys)), others}
}

func keysAt(files []keyToDelete, places []int) (keys []string) {
	for _, i := range places {
		keys = append(keys, files[i].Key)
	}
	return keys
}

// deletePage notes the outcome of each of a page's deletes.
func (q *request) deletePage(files []keyToDelete, writes []object.Write, places []int, done []deleted, failures []error) {
	q.Spend(turns.Work(len(places)) * admission.Key)
	page := make([]object.Write, len(places))
	for n, i := range places {
		page[n] = writes[i]
		page[n].Bucket, page[n].Key, page[n].Abandoned, page[n].Made = q.Bucket, files[i].Key, q.Abandoned, &done[i].marker
	}
	if err := q.refuseUnlogged(); err != nil {
		for _, i := range places {
			failures[i] = q.doubtIfShared(err)
		}
		return
	}
	_, errs := q.Backend.DeleteAll(q.caller, page)
	for n, err := range errs {
		i := places[n]
		q.logDeletion(page[n].Key, record.VersionRef{}, err)
		done[i], err = q.deleteIfPassed(page[n], record.VersionRef{}, done[i], err)
		failures[i] = q.doubtIfShared(err)
	}
}
