package s3

import (
	"baton.example/baton/internal/coord"
	"baton.example/baton/internal/record"
)

// leastFetch keeps a small listing from crossing a run of tombstones a few at a time.
const leastFetch = 128

// walk collects one page of a listing, rolling keys up into common prefixes. Its prefix and delimiter are UTF-8.
type walk struct {
	prefix, delimiter string
	limit             int
	from              string // the least key that is not yet covered

	files     []*coord.Listed
	prefixes  []string
	last      string // the last file or common prefix collected
	truncated bool
}

func (w *walk) count() int { return len(w.files) + len(w.prefixes) }

// commonPrefix returns the common prefix that a key rolls up into, or "".
func (w *walk) commonPrefix(key string) string { return record.Folder(key, w.prefix, w.delimiter) }

// skip moves past a key, and past every other key that shares its common prefix.
func (w *walk) skip(key string) {
	w.from = key + "\x00"
	if p := w.commonPrefix(key); p != "" {
		w.from = record.PastFolder(p)
	}
}

// run reads pages until it has seen one entry more than its limit, so a truncated listing always has more to come.
func (w *walk) run(list func(coord.Selection) (coord.Page, error)) error {
	for fetch := w.limit + 1; ; fetch = min(max(2*fetch, leastFetch), maxPageKeys+1) {
		page, err := list(coord.Selection{Prefix: w.prefix, Delimiter: w.delimiter, From: max(w.from, w.prefix), Limit: fetch})
		if err != nil {
			return err
		}
		if w.collect(page.Files); w.truncated && w.last != "" {
			w.skip(w.last) // back over any deleted files: one may be written again before the next page is asked for
		}
		if w.truncated || page.Last {
			return nil
		}
		w.from = max(w.from, page.Next)
	}
}

func (w *walk) collect(files []coord.Listed) {
	for i := range files {
		f := &files[i]
		if w.truncated = w.count() == w.limit; w.truncated {
			break
		}
		if w.last = w.commonPrefix(f.Name); w.last != "" {
			w.prefixes = append(w.prefixes, w.last)
		} else {
			w.last, w.files = f.Name, append(w.files, f)
		}
	}
	if w.last != "" {
		from := w.from
		w.skip(w.last)
		w.from = max(w.from, from)
	}
}
