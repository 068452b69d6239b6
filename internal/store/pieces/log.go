package pieces

import (
	"cmp"
	"slices"
)

// The log is a ring of frames. It lies in the first data file so that one sync covers a frame and its pieces.
// A frame is written only once the one before it is synced, so only the last can name pieces that a crash tore.
const (
	logStart page = 1 // after the label
	// frameRoom is what a frame has for ops, after its seal, its number and their count.
	frameRoom = pageSize - sealSize - 16
)

func (d *dataFiles) framePage(number uint64) page { return logStart + page(number)%d.LogPages }

func (d *dataFiles) writeFrame(f frame) error {
	at := d.framePage(f.Number)
	return d.write([]extent{{at, 1}}, padded(seal(frameMagic, d.Salt, at, &f)))
}

// readLog returns the sound frames, oldest first.
func (d *dataFiles) readLog() (frames []frame, err error) {
	ring, err := d.readAround(extent{logStart, d.LogPages})
	if err != nil {
		return nil, err
	}
	for i := range d.LogPages {
		var f frame
		if unseal(frameMagic, d.Salt, logStart+i, ring[i.bytes():][:pageSize], &f) > 0 {
			frames = append(frames, f)
		}
	}
	slices.SortFunc(frames, func(a, b frame) int { return cmp.Compare(a.Number, b.Number) })
	return frames, nil
}

// rewrite writes pages again as they read, so that the next sync covers them.
func (d *dataFiles) rewrite(extents ...extent) error {
	b, err := d.read(extents, 0, totalPages(extents))
	if err != nil {
		return err
	}
	return d.write(extents, b)
}
