package api

import (
	"fmt"
)

// GroupCounts counts the groups in which the files' bytes live.
type GroupCounts struct {
	Total      int   `json:"total"`
	Open       int   `json:"open"`       // they take new blobs
	Writable   int   `json:"writable"`   // open, with two holders that are up and have room
	Incomplete int   `json:"incomplete"` // their latest epoch is
	Planned    int   `json:"planned"`    // a plan has yet to move a slot of theirs
	Short      int   `json:"short"`      // not empty, and not known to have three whole copies and every shard on servers that are up
	Unreadable int   `json:"unreadable"` // too few members are up
	Crowded    int   `json:"crowded"`    // with two copies in one zone, though another zone has none
	Bytes      int64 `json:"bytes"`      // of their blobs
	StuckGroups
}

// StuckGroups counts the groups that the controller cannot heal by itself.
type StuckGroups struct {
	TwoFaults   int `json:"two_faults"`   // more members are down, given up or have lost their disk than it survives
	NoSuccessor int `json:"no_successor"` // a holder is due to go, and no other server is up and has room
}

// Reasons has a phrase for each cause, with what to do about it.
func (s StuckGroups) Reasons() (phrases []string) {
	if s.TwoFaults > 0 {
		phrases = append(phrases, fmt.Sprint("groups with two faults, which need a server or a disk back, or a salvage: ", s.TwoFaults))
	}
	if s.NoSuccessor > 0 {
		phrases = append(phrases, fmt.Sprint("groups that need another server with room: ", s.NoSuccessor))
	}
	return phrases
}

// Held is what a server has of the groups, by its last report.
type Held struct {
	Slots         int    `json:"slots"`
	Unfinished    int    `json:"unfinished_slots"` // it has yet to finish their latest epoch
	Pieces        int64  `json:"pieces"`
	PieceBytes    int64  `json:"piece_bytes"`
	MissingPieces int64  `json:"missing_pieces"` // it knows of them, and has yet to fetch them
	Disks         []Disk `json:"disks"`
}

// Disk is one of a server's disks for pieces.
type Disk struct {
	Dir      string `json:"dir"`
	Capacity int64  `json:"capacity_bytes"`
	Used     int64  `json:"used_bytes"`
	Free     int64  `json:"free_bytes"`
	Room     int64  `json:"room_bytes"`
	Full     bool   `json:"full"`               // it works, and the next blob may not fit
	Problem  string `json:"problem,omitempty"`  // why it is out of use
	Retiring bool   `json:"retiring,omitempty"` // drain --dir is emptying it
}

// FailedDisks counts the disks that are out of use.
func (h *Held) FailedDisks() (n int) {
	for _, d := range h.Disks {
		if d.Problem != "" {
			n++
		}
	}
	return n
}

// DiskTroubles has a phrase for each disk that is out of use or full, on the servers that are not down.
func (s *Status) DiskTroubles() (phrases []string) {
	for _, server := range s.Servers {
		for _, d := range server.Disks {
			switch {
			case server.Health == Down:
			case d.Problem != "":
				phrases = append(phrases, fmt.Sprintf("%s on %s is out of use: %s", d.Dir, server.Name, d.Problem))
			case d.Full:
				phrases = append(phrases, fmt.Sprintf("%s on %s is full", d.Dir, server.Name))
			}
		}
	}
	return phrases
}
