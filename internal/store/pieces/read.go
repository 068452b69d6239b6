package pieces

import (
	"cmp"
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/buffer"
)

// Blocks are blocks of a piece, with the Buffer whose bytes are their Data. Whoever gets them releases it.
type Blocks struct {
	record.Blocks
	Buffer buffer.Buffer
}

// Read returns the blocks that hold a range of a blob, checked. A range that runs past the blob's end is cut short.
// Unlike other reads, it may not return while the disk hangs: it is for a handler whose caller has a timeout.
func (s *Store) Read(id record.BlobID, offset, length int, a Asker) (Blocks, error) {
	if offset < 0 || length <= 0 {
		return Blocks{}, fmt.Errorf("%w: %d bytes from %d", ErrInvalid, length, offset)
	}
	c, err := s.read(reading{id: id, offset: offset, length: length, forClient: true, asker: a})
	return c.blocks, err
}

// Get returns a whole piece, checked, as Put took it. The caller releases its Data.
func (s *Store) Get(id record.BlobID) (Piece, error) {
	c, err := s.read(allOf(id))
	s.noteGet(id, err)
	return c.piece(), err
}

// Stat reads a piece's header.
func (s *Store) Stat(id record.BlobID) (Info, error) {
	c, err := s.read(reading{id: id})
	return Info{ID: c.ID, Key: c.Key, Size: c.Size}, err
}

// reading asks for a piece's header, and for the blocks of a range unless length is 0.
type reading struct {
	id             record.BlobID
	offset, length int
	forClient      bool // and not for background work
	asker          Asker
}

func allOf(id record.BlobID) reading { return reading{id: id, length: record.MaxBlobSize} }

// read serves what is left of a lost group too, since a piece never changes.
func (s *Store) read(r reading) (content, error) {
	return steadily(s, r.id.Group(), func(all parts, lost error) (content, error) {
		return search(all, lost, func(v *volume) (content, error) { return v.serveRead(r) })
	})
}

// Has reports whether a piece is held. It reads only the index.
func (s *Store) Has(id record.BlobID) (bool, error) {
	return s.has(id.Group(), func(v *volume) (pieceRow, error) { return v.lookUp(id) })
}

func (s *Store) has(g record.GroupID, find func(*volume) (pieceRow, error)) (bool, error) {
	_, err := wholly(s, g, func(all parts) (pieceRow, error) { return search(all, nil, find) })
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

func (v *volume) lookUp(id record.BlobID) (pieceRow, error) {
	return serve(v, func() (pieceRow, error) { return v.find(id) })
}

// have passes over a part that cannot tell.
func (all parts) have(id record.BlobID) bool {
	_, err := search(all, nil, func(v *volume) (pieceRow, error) { return v.lookUp(id) })
	return err == nil
}

// search returns the first success. Failing that, it returns the error that says least about the piece's absence.
func search[T any](all parts, lost error, look func(*volume) (T, error)) (none T, _ error) {
	failure := cmp.Or(lost, ErrNotFound)
	for _, p := range all {
		found, err := look(p.volume)
		if err == nil {
			return found, nil
		}
		if isGone(failure) && !errors.Is(err, ErrNotFound) {
			failure = err
		}
	}
	return none, failure
}

// isGone reports whether a read has failed because of its piece, and not of the disk.
func isGone(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt)
}

// content is what was read of a piece.
type content struct {
	header
	blocks Blocks
}

func (c content) piece() Piece {
	return Piece{ID: c.ID, Key: c.Key, Sums: c.Sums, Data: c.blocks.Buffer}
}

func (v *volume) get(id record.BlobID) (Piece, error) {
	c, err := v.serveRead(allOf(id))
	return c.piece(), err
}

// read discards a piece that it finds damaged.
func (v *volume) read(r reading) (content, error) {
	id := r.id
	row, err := v.find(id)
	if err != nil {
		return content{}, err
	}
	c, err := v.data.readPiece(r, row, v.pathFor(r, row))
	v.noteRead(id, err)
	if errors.Is(err, ErrCorrupt) {
		if cause := v.data.check(); cause != nil { // it is not this piece alone
			v.fail(cause)
			return content{}, v.failure()
		}
		v.locked(func() { v.damaged++ })
		v.log.Error("discarding a damaged piece", "blob", fmt.Sprintf("%x", id[:]), "error", err)
		if err := v.submit(&change{op: loseOp(id, row)}).Wait(); err != nil {
			return content{}, err
		}
	}
	return c, err
}

func loseOp(id record.BlobID, row pieceRow) op {
	return op{Kind: opLose, ID: id, Row: &pieceRow{Arrival: row.Arrival}}
}

// find looks at the queue before the index, so it sees a drop in one or the other.
func (v *volume) find(id record.BlobID) (row pieceRow, _ error) {
	v.mu.Lock()
	g, shown := v.shown(id.Group())
	dropped := v.queue.drops(id.Group())[id] > 0
	v.mu.Unlock()
	if !shown || dropped {
		return row, ErrNotFound
	}
	found, err := getRow(v.index, pieceTable.piece(g.Born, id), &row)
	if err == nil && !found {
		return row, ErrNotFound
	}
	return row, v.checked(err)
}

// readPiece checks what it reads. The caller releases the blocks.
func (d *dataFiles) readPiece(r reading, row pieceRow, by path) (c content, _ error) {
	id, offset, length := r.id, r.offset, r.length
	if offset >= row.Size {
		return c, fmt.Errorf("%w: offset %d in a blob of %d bytes", ErrInvalid, offset, row.Size)
	}
	firstBlock, endBlock := offset/record.BlockSize, record.BlockCount(offset+min(length, row.Size-offset))
	from := row.HeaderSize + firstBlock*record.BlockSize
	to := row.HeaderSize + min(endBlock*record.BlockSize, row.Size)
	// The pages between the header's and the range's are left out.
	gap := page(max(from/pageSize-1, 0))
	wanted := pagesOf(row.Extents, 0, pagesFor(to))
	if gap > 0 {
		wanted = append(pagesOf(row.Extents, 0, 1), pagesOf(row.Extents, 1+gap, pagesFor(to))...)
	}
	pages := d.buffers.Get(int(totalPages(wanted).bytes()))
	defer pages.Release()
	if err := d.fill(pages.Bytes(), wanted, by); errors.Is(err, disk.ErrIO) {
		return c, fmt.Errorf("%w: %w", ErrUnreadable, err)
	} else if err != nil {
		return c, err
	}
	size, stream, err := d.openHeader(row.Extents[0].Start, pages.Bytes(), &c.header)
	if err != nil {
		return content{}, err
	}
	if size != row.HeaderSize || c.ID != id {
		return content{}, fmt.Errorf("%w: the piece's header is not there", ErrCorrupt)
	}
	if length == 0 {
		return c, nil
	}
	data := pages.Slice(from-int(gap.bytes()), to-int(gap.bytes()))
	if stream != nil {
		stream.XOR(data.Bytes(), data.Bytes(), int64(firstBlock*record.BlockSize))
	}
	blocks := record.Blocks{Size: c.Size, First: firstBlock, Sums: c.Sums[firstBlock:endBlock], Data: data.Bytes()}
	if err := blocks.Check(id); err != nil {
		return content{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	c.blocks = Blocks{blocks, data.Share()}
	return c, nil
}

// checkPiece reads a whole piece, and keeps nothing of it.
func (d *dataFiles) checkPiece(id record.BlobID, row pieceRow) error {
	c, err := d.readPiece(allOf(id), row, cached)
	discard(c)
	return err
}

// listsAsLost fails with ErrNotFound if the disk does not, or if the piece is being dropped.
func (v *volume) listsAsLost(id record.BlobID) error {
	_, err := serve(v, func() (lost bool, _ error) {
		view := v.view(id.Group())
		if err := v.index.Get(lostTable.piece(view.Born, id), func([]byte) { lost = true }); err != nil {
			return false, v.checked(err)
		}
		if !lost || view.drops[id] > 0 {
			return false, ErrNotFound
		}
		return true, nil
	})
	return err
}
