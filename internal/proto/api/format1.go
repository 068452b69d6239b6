package api

import (
	"fmt"
)

// OldBytes is what a server has yet to migrate from format 1.
type OldBytes struct {
	Bytes int64 `json:"bytes"` // an upper bound
	// Stuck counts the files that could not be migrated at the last attempt, and Problem says why for one of them.
	Stuck   int    `json:"stuck"`
	Problem string `json:"problem,omitempty"`
}

// MigrationTroubles has a phrase for each server that is stuck on files of format 1.
func (s *Status) MigrationTroubles() (phrases []string) {
	for _, server := range s.Servers {
		if old := server.Old; old != nil && old.Stuck > 0 {
			phrases = append(phrases, fmt.Sprintf("%s cannot migrate %d of its files, such as %s", server.Name, old.Stuck, old.Problem))
		}
	}
	return phrases
}
