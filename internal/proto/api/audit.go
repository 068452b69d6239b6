package api

import (
	"fmt"
)

// File names a file.
type File struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
}

// Audited is what an audit has found. The lists are in order.
type Audited struct {
	Checked int    `json:"checked"`
	Short   int    `json:"short"` // had a blob with fewer than three copies, and have been given to repair
	Lost    []File `json:"lost"`
	// Unreachable counts the files that could be neither found nor proved lost, since a server is down or a group is incomplete.
	Unreachable      int    `json:"unreachable"`
	ShortFiles       []File `json:"short_files"`
	UnreachableFiles []File `json:"unreachable_files"`
}

// Err returns nil unless a file is lost, or may be.
func (a *Audited) Err() error {
	switch {
	case len(a.Lost) > 0:
		return fmt.Errorf("lost files: %d; write each again from another source, or delete it", len(a.Lost))
	case a.Unreachable > 0:
		return fmt.Errorf("files with no copy on a server that answers: %d; start the servers that are down, or salvage", a.Unreachable)
	}
	return nil
}
