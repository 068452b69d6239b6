package api

import (
	"fmt"
)

// LostVersions follows the advice on lost files, which alone would hide a sound file or leave the lost one.
const LostVersions = "In a bucket with versions, remove each lost version by its id. If the audit gives no id, it is the key's latest version"

// File names a file.
type File struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// Version is the id of a noncurrent version, or empty.
	Version string `json:"version,omitempty"`
}

// Audited is what an audit has found. The lists are in order.
type Audited struct {
	Checked int    `json:"checked"`
	Short   int    `json:"short"` // had a blob short of copies or shards, and have been given to repair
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
		return fmt.Errorf("lost files: %d; write each again from another source, or delete it. %s", len(a.Lost), LostVersions)
	case a.Unreachable > 0:
		return fmt.Errorf("files that cannot be had from the servers that answer: %d; start the servers that are down, or salvage", a.Unreachable)
	}
	return nil
}
