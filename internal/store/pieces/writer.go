package pieces

import (
	"errors"
	"math"

	"baton.example/baton/internal/store/disk"
)

// runWriter writes the bytes of queued pieces, while the committer syncs those before them.
func (v *volume) runWriter() error {
	for batch := v.awaitUnwritten(); batch != nil; batch = v.awaitUnwritten() {
		if err := v.measure(); err != nil {
			return err
		}
		for _, c := range batch {
			var refusals int
			v.locked(func() { refusals = v.space.logRefusals })
			if c.op.Kind == opPut {
				if err := v.watched(func() error { return v.writePiece(c) }); err != nil {
					return err
				}
			}
			v.mu.Lock()
			if v.space.logRefusals != refusals || v.isJammed() {
				v.shed(c)
			}
			v.queue.written++
			v.mu.Unlock()
		}
		v.wakeCommitter.Notify()
	}
	return nil
}

// writePiece gives a put its op, or settles it. It returns only the failures of the disk.
func (v *volume) writePiece(c *change) error {
	p, err := v.borrow(c)
	if err != nil {
		return err
	}
	defer p.Data.Release()
	c.op.IsNew = v.newcomers.admit(p.ID, v.noneSince)
	if !c.op.IsNew {
		if _, err := v.find(p.ID); !errors.Is(err, ErrNotFound) {
			c.settled = true
			return err
		}
	}
	h := header{ID: p.ID, Key: p.Key, Size: p.Data.Len(), Sums: p.Sums}
	pages := pagesFor(headerRoom(h) + v.data.headerOverhead() + p.Data.Len())
	h.Extents, err = v.allocate(pages, p.Spare)
	if h.Extents == nil {
		c.settled, c.err = true, ErrFull
		return err
	}
	sealed, stored := v.data.storedForm(&h, p.Data.Bytes())
	if err = v.data.lengthenFor(h.Extents...); err == nil {
		err = v.data.renew(h.Extents)
	}
	if err == nil {
		err = v.data.write(h.Extents, sealed, stored, v.padding[:int(pages.bytes())-len(sealed)-p.Data.Len()])
	}
	if errors.Is(err, disk.ErrNoSpace) {
		c.settled, c.err = true, ErrFull
		v.mu.Lock()
		defer v.mu.Unlock()
		v.space.release(h.Extents, v.rt.Elapsed())
		v.space.noteRefusal(v.rt.Elapsed())
		return nil
	}
	c.op.Row = h.row(len(sealed))
	c.op.Row.Stored = v.rt.Now().UnixMilli()
	return err
}

// borrow keeps a put's bytes for the writer. The put's caller holds them only until it is answered,
// which happens at any moment if the volume stops.
func (v *volume) borrow(c *change) (Piece, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.err != nil {
		return Piece{}, v.err
	}
	p := c.piece
	p.Data = p.Data.Share()
	return p, nil
}

// allocate returns nil if the disk is full. Punching scattered pages lets the file system put them to use elsewhere.
func (v *volume) allocate(pages page, may Spare) (extents []extent, _ error) {
	if err := v.refillFor(pages); err != nil {
		return nil, err
	}
	err := v.punchWhile(func() bool {
		spare := v.space.spare(may)
		extents = v.space.allocate(pages, spare)
		return extents == nil && pages.bytes() <= v.space.roomWith(spare)
	})
	return extents, err
}

// headerRoom returns the most that a header can take once it has its extents.
func headerRoom(h header) int {
	h.Extents = make([]extent, maxExtents)
	for i := range h.Extents {
		h.Extents[i] = extent{math.MaxUint64, math.MaxUint16}
	}
	return sealSize + len(encode(&h))
}

func (h header) row(sealedSize int) *pieceRow {
	return &pieceRow{Bucket: h.Key.Bucket, Size: h.Size, HeaderSize: sealedSize, Extents: h.Extents}
}
