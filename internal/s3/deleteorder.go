package s3

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// busiestFirst is byKey, with the keys that were saved last ahead of the others. A call that has turned late
// must refuse a key that is saved before it gets there.
func busiestFirst(files []keyToDelete, writes []object.Write) [][]int {
	groups := byKey(files)
	rank := func(ofKey []int) uint64 { return coord.SavedLately(writes[ofKey[0]].Reserved, writes[ofKey[0]].Sight) }
	slices.SortStableFunc(groups, func(a, b []int) int { return cmp.Compare(rank(b), rank(a)) })
	return groups
}
