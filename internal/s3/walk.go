package s3

import (
	"strings"

	"baton.example/baton/internal/coord"
)

// The sizes of the pages that a walk with a delimiter asks the backend for.
const (
	minFetch   = 8
	firstFetch = 128
	maxFetch   = maxPageKeys + 1
)

// walk collects one page of a listing, rolling keys up into common prefixes. Its prefix and delimiter are UTF-8.
type walk struct {
	prefix, delimiter string
	limit             int
	from              string // the least key that is not yet covered

	files     []coord.Listed
	prefixes  []string
	last      string // the last file or common prefix collected
	truncated bool
}

func (w *walk) count() int { return len(w.files) + len(w.prefixes) }

// commonPrefix returns the common prefix that a key rolls up into, or "".
func (w *walk) commonPrefix(key string) string {
	rest, ok := strings.CutPrefix(key, w.prefix)
	if i := strings.Index(rest, w.delimiter); ok && w.delimiter != "" && i >= 0 {
		return key[:len(w.prefix)+i+len(w.delimiter)]
	}
	return ""
}

// skip moves past a key, and past every other key that shares its common prefix.
func (w *walk) skip(key string) {
	w.from = key + "\x00"
	if p := []byte(w.commonPrefix(key)); len(p) > 0 {
		p[len(p)-1]++ // UTF-8 has no byte 0xFF, so this cannot wrap
		w.from = string(p)
	}
}

// run reads pages until it has seen one entry more than its limit, so a truncated listing always has more to come.
func (w *walk) run(list func(from string, limit int) (coord.Page, error)) error {
	fetch := w.limit + 1
	if w.delimiter != "" {
		fetch = min(fetch, firstFetch)
	}
	for {
		page, err := list(max(w.from, w.prefix), fetch)
		if err != nil {
			return err
		}
		tail := w.collect(page.Files)
		if w.truncated || page.Last {
			return nil
		}
		w.from = max(w.from, page.Next)
		// Where one common prefix fills a page, seeking past it beats reading it, so pages shrink.
		// Elsewhere round trips cost more than records, so pages grow.
		if tail > fetch/2 {
			fetch = max(fetch/2, minFetch)
		} else {
			fetch = min(fetch*2, maxFetch)
		}
	}
}

// collect returns how many files at the end of the page were passed over, under a common prefix that it already had.
func (w *walk) collect(files []coord.Listed) (tail int) {
	for _, f := range files {
		if f.Name < w.from {
			tail++
			continue
		}
		if w.count() == w.limit {
			w.truncated = true
			break
		}
		if w.last = w.commonPrefix(f.Name); w.last != "" {
			w.prefixes = append(w.prefixes, w.last)
		} else {
			w.last, w.files = f.Name, append(w.files, f)
		}
		w.skip(f.Name)
		tail = 0
	}
	return tail
}
