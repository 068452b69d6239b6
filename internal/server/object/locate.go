package object

import (
	"errors"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
)

// PartsPage is how many parts' records are listed at a time.
const PartsPage = 1024

// ErrPartGone means that a part of a file has been deleted, so the file has been replaced.
var ErrPartGone = errors.New("a part of the file is gone")

// Locator finds the bytes of files, and judges whether those that it cannot find are lost.
type Locator struct {
	records *coord.Coordinator
	files   *Service
}

// Locator returns a Locator that reads by way of a caller's records, or of the server's own.
func (s *Service) Locator(records *coord.Coordinator) Locator { return Locator{records, s} }

// Extents returns a range of a file that is not inline.
func (l Locator) Extents(file *record.Entry, offset, length int64) ([]blob.Extent, error) {
	k, r := file.Key.OfBytes(), &file.Record
	if r.Manifest == nil {
		return l.files.Layout(nil, k, r, offset, length), nil
	}
	return l.partExtents(k, r.Manifest, offset, length)
}

// partExtents reads the records of all the parts in a range before the download begins, since replacing the file deletes them at once.
func (l Locator) partExtents(k record.Key, file *record.Manifest, offset, length int64) (extents []blob.Extent, err error) {
	u, parts := record.Upload{File: k.Name, ID: file.Upload}, file.Parts
	key := func(name string) record.Key { return record.Key{Bucket: k.Bucket, Name: name} }
	skipBehind := func() {
		for len(parts) > 0 && offset >= parts[0].Blob.Size {
			offset, parts = offset-parts[0].Blob.Size, parts[1:]
		}
	}
	take := func(f coord.Listed) bool {
		if f.Name != u.PartName(parts[0]) {
			return f.Name < u.PartName(parts[0]) // an attempt that the file does not use, unless the part is missing
		}
		n := min(length, f.Record.Size-offset)
		extents = l.files.Layout(extents, key(f.Name), &f.Record, offset, n)
		offset, length = offset+n, length-n
		skipBehind()
		return length > 0
	}

	skipBehind()
	first := u.PartName(parts[0])
	if n := partsUpTo(parts, offset+length); n > 1 {
		// The page has room for some parts that were sent twice. If there are more, another follows.
		err = l.records.Each(coord.ByID(key(u.Name())), u.PartsPrefix(), first, min(n+n/8+2, PartsPage), take)
	} else {
		var part record.Entry
		if part, err = l.records.Get(coord.ByID(key(first)), false); err == nil && part.Record.Live {
			take(coord.Listed{Name: first, Record: part.Record})
		}
	}
	if err == nil && length > 0 {
		err = ErrPartGone
	}
	return extents, err
}

// partsUpTo counts the parts that begin before an offset.
func partsUpTo(parts []record.Part, end int64) (n int) {
	for ; n < len(parts) && end > 0; n++ {
		end -= parts[n].Blob.Size
	}
	return n
}
