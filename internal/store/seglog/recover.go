package seglog

import (
	"errors"
)

// Recover passes the log's frames from a place on to apply, each only once it is certainly synced.
// It cuts a torn tail, and returns a writer that goes on from there. It fails with disk.ErrCorrupt if a segment is
// missing or a synced frame is bad.
func Recover(o Options, from Pos, apply func(Frame) error) (*Writer, error) {
	for {
		r, err := OpenReader(o.Files, o.Name, from.Segment())
		if err != nil {
			return nil, err
		}
		end, ended, err := r.recover(o, from.Offset(), apply)
		if err == nil && !ended {
			return &Writer{o: o, file: r.file, salt: r.salt, pos: At(r.segment, end), allocated: r.size}, nil
		}
		if err := errors.Join(err, r.Close()); err != nil {
			return nil, err
		}
		from = At(r.segment+1, HeaderSize)
	}
}

// recover replays one segment. It returns the offset after its last sound frame, and whether that is an end frame.
func (r *Reader) recover(o Options, at int64, apply func(Frame) error) (end int64, ended bool, err error) {
	if at > r.size {
		return 0, false, r.corrupt(r.size, "the segment is cut short")
	}
	var group []Frame // not yet known to be synced
	groupAt := at
	release := func() error {
		for _, f := range group {
			if err := apply(f); err != nil {
				return err
			}
		}
		group, groupAt = group[:0], at
		return nil
	}
	for !ended {
		f, h, err := r.wholeFrame(at)
		if errors.Is(err, errNoFrame) {
			break
		} else if err == nil && int64(h.group) == at {
			err = release()
		}
		if err != nil {
			return 0, false, err
		}
		if at, ended = at+h.size(), h.isEnd(); !ended {
			group = append(group, f)
		}
	}
	if !ended {
		if err := r.cutTail(o, at); err != nil {
			return 0, false, err
		}
	}
	// The last group may be only in the page cache. If its sync failed, the kernel no longer means to store it,
	// so it is written again.
	err = r.each(groupAt, at, func(at int64, b []byte) error { return r.file.WriteAt(at, b) })
	if err == nil {
		err = r.file.Sync()
	}
	if err == nil {
		err = release()
	}
	return at, ended, err
}

// cutTail erases what follows the last sound frame, unless any of that had been synced.
func (r *Reader) cutTail(o Options, at int64) error {
	synced, err := r.wasSynced(at)
	if err != nil {
		return err
	} else if synced {
		return r.corrupt(at, "bad frame in the middle of the log")
	}
	if err := RemoveUnused(o.Files, o.Name, r.segment+1); err != nil {
		return err
	}
	r.size = at
	return r.file.Truncate(at)
}
