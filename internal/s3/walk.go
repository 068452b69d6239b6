package s3

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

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

// selection asks for one entry more than the limit, so a full page that is truncated has more to come.
func (w *walk) selection() coord.Selection {
	return coord.Selection{Prefix: w.prefix, Delimiter: w.delimiter, From: max(w.from, w.prefix), Limit: w.limit + 1}
}

// collect takes the files of the selection. The next page begins right after this one's last entry,
// since a file that is deleted now may be written again by then.
func (w *walk) collect(files []coord.Listed) {
	w.truncated = len(files) > w.limit
	for i := range min(len(files), w.limit) {
		f := &files[i]
		w.last = w.commonPrefix(f.Name)
		if w.last != "" {
			w.prefixes = append(w.prefixes, w.last)
		} else {
			w.last, w.files = f.Name, append(w.files, f)
		}
	}
	if w.last != "" {
		w.skip(w.last)
	}
}

// endEarly follows collect. After a page that has used up its rounds, the next goes on from where that has stopped.
func (w *walk) endEarly(page *coord.Page) {
	if !w.truncated && !page.Last {
		w.truncated, w.from = true, page.Next
	}
}
