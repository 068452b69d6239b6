package backup

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

// chunkSet has some of one bucket's chunks. It takes one bit for each.
type chunkSet map[writer][]uint64

func (s chunkSet) add(c chunk) {
	bits := s[c.Writer]
	bits = append(bits, make([]uint64, max(c.Number/64+1-len(bits), 0))...)
	bits[c.Number/64] |= 1 << (c.Number % 64)
	s[c.Writer] = bits
}

func (s chunkSet) has(c chunk) bool {
	bits := s[c.Writer]
	return c.Number/64 < len(bits) && bits[c.Number/64]&(1<<(c.Number%64)) != 0
}

// chunkNamed returns a chunk without its digest, or false for a name that no run can have written.
func chunkNamed(name string) (chunk, bool) {
	steps := strings.Split(name, "/")
	number, err := strconv.ParseInt(path.Base(name), 10, 32)
	if len(steps) != 6 || err != nil || number < 0 {
		return chunk{}, false
	}
	return chunk{Writer: writer(steps[2] + "/" + steps[3]), Number: int(number)}, true
}

// listChunks finds what the vault has of a bucket, if there is anything to reuse. The lists have been opened.
func (w *walk) listChunks(ctx context.Context) error {
	if len(w.ofBase)+len(w.ofRun) == 0 {
		return nil
	}
	w.inVault = chunkSet{}
	return w.vault.each(ctx, dataFolder+folderOf(w.bucket)+"/", func(name string) {
		if c, ok := chunkNamed(name); ok {
			w.inVault.add(c)
		}
	})
}

// stillStored returns the entries of which the vault has every chunk (rule V1).
func (w *walk) stillStored(ctx context.Context, entries []*entry) (stored []*entry, _ error) {
	for _, e := range entries {
		lacks, err := w.lacksAny(ctx, slices.DeleteFunc(slices.Collect(e.allChunks()), w.inVault.has))
		if err != nil {
			return nil, err
		}
		if !lacks {
			stored = append(stored, e)
		} else if !w.hasLacked {
			w.hasLacked = true
			w.say("the vault has lost chunks of the bucket %s. This run copies those files again; earlier snapshots lack them",
				w.bucket)
		}
	}
	return stored, nil
}

// lacksAny asks for each chunk by name, since a listing may leave out what a store has.
func (w *walk) lacksAny(ctx context.Context, unlisted []chunk) (bool, error) {
	for _, c := range unlisted {
		name := c.in(w.bucket).Name
		found, err := w.vault.store.Head(ctx, w.vault.bucket, name)
		if err != nil {
			return false, fmt.Errorf("looking for %s in the vault: %w", name, err)
		}
		if !found.Exists() {
			return true, nil
		}
	}
	return false, nil
}
