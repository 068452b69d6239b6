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
func (s *Store) Read(id record.BlobID, offset, length int) (Blocks, error) {
	if offset < 0 || length <= 0 {
		return Blocks{}, fmt.Errorf("%w: %d bytes from %d", ErrInvalid, length, offset)
	}
	c, err := s.read(id, offset, length)
	return Blocks{c.blocks, buffer.Of(c.blocks.Data)}, err
}

// Get returns a whole piece, checked, as Put took it.
func (s *Store) Get(id record.BlobID) (Piece, error) {
	c, err := s.read(id, 0, record.MaxBlobSize)
	s.noteGet(id, err)
	return c.piece(), err
}

// Stat reads a piece's header.
func (s *Store) Stat(id record.BlobID) (Info, error) {
	c, err := s.read(id, 0, 0)
	return Info{ID: c.ID, Key: c.Key, Size: c.Size}, err
}

// read serves what is left of a lost group too, since a piece never changes.
func (s *Store) read(id record.BlobID, offset, length int) (content, error) {
	return steadily(s, id.Group(), func(all parts, lost error) (content, error) {
		return search(all, lost, func(v *volume) (content, error) { return v.read(id, offset, length) })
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
	blocks record.Blocks
}

func (c content) piece() Piece {
	return Piece{ID: c.ID, Key: c.Key, Sums: c.Sums, Data: buffer.Of(c.blocks.Data)}
}

func (v *volume) get(id record.BlobID) (Piece, error) {
	c, err := v.read(id, 0, record.MaxBlobSize)
	return c.piece(), err
}

// read discards a piece that it finds damaged.
func (v *volume) read(id record.BlobID, offset, length int) (content, error) {
	return serve(v, func() (content, error) {
		row, err := v.find(id)
		if err != nil {
			return content{}, err
		}
		c, err := v.data.readPiece(id, row, offset, length)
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
	})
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

// readPiece reads and checks the header, and the blocks of a range unless length is 0.
func (d *dataFiles) readPiece(id record.BlobID, row pieceRow, offset, length int) (c content, _ error) {
	if offset >= row.Size {
		return c, fmt.Errorf("%w: offset %d in a blob of %d bytes", ErrInvalid, offset, row.Size)
	}
	firstBlock, endBlock := offset/record.BlockSize, record.BlockCount(offset+min(length, row.Size-offset))
	from := row.HeaderSize + firstBlock*record.BlockSize
	to := row.HeaderSize + min(endBlock*record.BlockSize, row.Size)
	skip := page(from / pageSize)
	b, err := d.read(row.Extents, skip, pagesFor(to)-skip)
	firstPage := b
	if err == nil && skip > 0 {
		firstPage, err = d.read(row.Extents, 0, 1)
	}
	if errors.Is(err, disk.ErrIO) {
		return c, fmt.Errorf("%w: %w", ErrUnreadable, err)
	} else if err != nil {
		return c, err
	}
	if unseal(headerMagic, d.Salt, row.Extents[0].Start, firstPage, &c.header) != row.HeaderSize || c.ID != id {
		return content{}, fmt.Errorf("%w: the piece's header is not there", ErrCorrupt)
	}
	if length == 0 {
		return c, nil
	}
	c.blocks = record.Blocks{Size: c.Size, First: firstBlock, Sums: c.Sums[firstBlock:endBlock], Data: b[from%pageSize:][:to-from]}
	if err := c.blocks.Check(id); err != nil {
		return content{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return c, nil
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
