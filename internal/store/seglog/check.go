package seglog

import (
	"fmt"

	"baton.example/baton/internal/store/disk"
)

// CheckFile is disk.CheckFile for the open segment.
func (w *Writer) CheckFile() error { return w.named(disk.CheckFile(w.file, w.allocated)) }

// CheckSize is disk.CheckSize for the open segment.
func (w *Writer) CheckSize() error { return w.named(disk.CheckSize(w.file, w.allocated)) }

func (w *Writer) named(err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", FileName(w.o.Name, w.pos.Segment()), err)
	}
	return nil
}
