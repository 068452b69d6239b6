package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"baton.example/baton/internal/ops/remote"
)

// markerStride is how many entries a store is trusted to read for one listing. A versioned SeaweedFS counts delete
// markers among its 1,000, and then says that the listing has ended.
const markerStride = 500

// namesPast is names for a folder that has a delete marker for each removed run. It lists again from wherever the
// store may have stopped.
func (v *Vault) namesPast(ctx context.Context, folder string, removed []string) ([]string, error) {
	names, err := v.names(ctx, folder)
	if err != nil || len(removed) == 0 {
		return names, err
	}
	for after := ""; ; {
		next, _ := slices.BinarySearch(removed, after)
		switch {
		case len(names) > 0 && names[len(names)-1] > after:
			after = names[len(names)-1]
		case after < removed[len(removed)-1]:
			after = removed[min(next+markerStride, len(removed)-1)]
		default:
			return slices.Compact(names), nil
		}
		for page, err := range v.store.Pages(ctx, remote.Listing{Bucket: v.bucket, Prefix: folder, After: folder + after}) {
			if err != nil {
				return nil, fmt.Errorf("listing the vault's bucket %s: %w", v.bucket, err)
			}
			for _, listed := range page {
				if !strings.HasSuffix(listed.Key, "/") {
					names = append(names, strings.TrimPrefix(listed.Key, folder))
				}
			}
		}
		slices.Sort(names)
	}
}

// receiptFolders returns prefixes that cover the receipts of every run that is kept. Each run has its own once the
// removed ones could cut a listing short.
func (s *survey) receiptFolders() []string {
	prefixes := []string{endsFolder}
	if len(s.removed)+len(s.snapshots)+len(s.unfinished) < markerStride {
		return prefixes
	}
	for _, h := range s.snapshots {
		prefixes = append(prefixes, endsFolder+h.Name+"/")
	}
	for _, p := range s.unfinished {
		prefixes = append(prefixes, endsFolder+p.Name+"/")
	}
	return prefixes
}
