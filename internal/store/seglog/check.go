package seglog

import (
	"fmt"

	"baton.example/baton/internal/store/disk"
)

// CheckFile is disk.CheckFile for the open segment.
func (w *Writer) CheckFile() error {
	if err := disk.CheckFile(w.file, w.allocated); err != nil {
		return fmt.Errorf("%s: %w", FileName(w.o.Name, w.pos.Segment()), err)
	}
	return nil
}
