package seglog

import "errors"

// maxMetaSearch bounds how far before its data a frame is looked for.
const maxMetaSearch = 256 << 10

// Blank overwrites the meta and the data of the frame at a place with zeros. Its header stays, so Frames can pass over
// it. Recover cannot: the segment must have ended, and lie before the place from which the log would be recovered.
// After a crash before Sync, Blank can be repeated, but Frames may find the frame bad.
func (r *Reader) Blank(frame Pos) error {
	at := frame.Offset()
	h, err := r.header(at)
	if errors.Is(err, errNoFrame) {
		return r.corrupt(at, "bad frame")
	} else if err != nil {
		return err
	}
	blank := func(at int64, b []byte) error {
		if isZero(b) {
			return nil
		}
		clear(b)
		r.blanked = append(r.blanked, span{at, len(b)})
		return r.file.WriteAt(at, b)
	}
	// The data is taken apart from the meta, so that a hole in its place is not filled.
	data := at + FrameOverhead + int64(h.metaLen)
	return errors.Join(r.each(at+FrameOverhead, data, blank), r.each(data, at+h.size(), blank))
}

type span struct {
	at     int64
	length int
}

// Sync makes the work of Blank durable. After a failure it may be repeated: it then writes the zeros again.
func (r *Reader) Sync() error {
	for i := 0; r.syncFailed && i < len(r.blanked); i++ {
		if err := r.file.WriteAt(r.blanked[i].at, make([]byte, r.blanked[i].length)); err != nil {
			return err
		}
	}
	err := r.file.Sync()
	r.syncFailed = err != nil
	if err == nil {
		r.blanked = nil
	}
	return err
}

// FrameOf returns the place of the frame whose whole data is the length bytes at a place. It searches backwards, so it
// reads little more than that frame.
func (r *Reader) FrameOf(data Pos, length uint32) (Pos, error) {
	end := data.Offset()
	for span := int64(1 << 10); span <= maxMetaSearch; span *= 16 {
		from := max(end-span, HeaderSize)
		b, err := r.bytes(from, end-from)
		if errors.Is(err, errNoFrame) {
			break
		} else if err != nil {
			return 0, err
		}
		for at := end - FrameOverhead; at >= from; at-- {
			h, ok := r.salt.parseHeader(b[at-from:], at)
			if ok && h.dataLen == length && at+FrameOverhead+int64(h.metaLen) == end {
				return At(r.segment, at), nil
			}
		}
	}
	return 0, r.corrupt(end, "no frame leads to these bytes")
}
