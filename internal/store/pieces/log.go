package pieces

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/store/disk"
)

// The log is a ring of frames. It lies in the first data file so that one sync covers a frame and its pieces.
// A frame is written only once the one before it is synced, so only the last can name pieces that a crash tore.
const (
	logStart page = 1 // after the label
	// frameRoom is what a frame has for ops, after its seal, its six other fields and their count.
	frameRoom = pageSize - sealSize - 52
)

func (d *dataFiles) framePage(number uint64) page { return logStart + page(number)%d.LogPages }

func (d *dataFiles) writeFrame(f frame) error {
	at := d.framePage(f.Number)
	return d.write([]extent{{at, 1}}, padded(seal(frameMagic, d.Salt, at, &f)))
}

// readLog returns the sound frames, oldest first. It gets past pages that cannot be read, unless the log may go on in them:
// the pieces of a frame that is overlooked would be erased.
func (d *dataFiles) readLog() ([]frame, error) {
	all := extent{logStart, d.LogPages}
	ring, failure := d.read(all)
	if failure == nil {
		return d.framesIn(ring), nil
	}
	if !errors.Is(failure, disk.ErrIO) {
		return nil, failure
	}
	ring, err := d.readAround(all)
	if err != nil {
		return nil, err
	}
	if frames := d.framesIn(ring); len(frames) > 0 && d.lacksFrame(frames[len(frames)-1].Number+1) {
		return frames, nil
	}
	return nil, fmt.Errorf("cannot read the end of the log: %w", failure)
}

// lacksFrame reports whether a frame's page can be read, and holds something else.
func (d *dataFiles) lacksFrame(number uint64) bool {
	at := d.framePage(number)
	b, err := d.read(extent{at, 1})
	var f frame
	return err == nil && (unseal(frameMagic, d.Salt, at, b, &f) == 0 || f.Number < number)
}

func (d *dataFiles) framesIn(ring []byte) (frames []frame) {
	for i := range d.LogPages {
		var f frame
		if unseal(frameMagic, d.Salt, logStart+i, ring[i.bytes():][:pageSize], &f) > 0 {
			frames = append(frames, f)
		}
	}
	slices.SortFunc(frames, func(a, b frame) int { return cmp.Compare(a.Number, b.Number) })
	return frames
}

// rewrite writes pages again as they read, so that the next sync covers them.
func (d *dataFiles) rewrite(extents ...extent) error {
	b, err := d.read(extents...)
	if err != nil {
		return err
	}
	return d.write(extents, b)
}
