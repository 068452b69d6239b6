package api

import "fmt"

// StatusQuery asks for a Status.
type StatusQuery struct {
	// RollCall, unless it is zero, is a token that the command has drawn. When a controller first sees it, it asks every server
	// to report anew, and to compare what it holds with its peers. The Status says who has yet to.
	RollCall uint64 `json:"roll_call,omitempty"`
}

// Unanswered names the servers with routes or slots that have yet to answer a roll call.
type Unanswered struct {
	Unheard    []string `json:"unheard,omitempty"`    // down, starting, or about to report
	Uncompared []string `json:"uncompared,omitempty"` // they may lack something that their peers have
	// HandingBack have what may be the only copies of files, from before a salvage or a restore. They need have no route or slot.
	HandingBack []string `json:"handing_back,omitempty"`
}

// HoldUp returns nil if the answers bear out a state.
func (u Unanswered) HoldUp(until State) error {
	switch {
	case len(u.Unheard) > 0:
		return fmt.Errorf("servers that have not reported since the command began: %v", u.Unheard)
	case len(u.Uncompared) > 0 && until != Settled:
		return fmt.Errorf("servers that have yet to catch up with their peers: %v", u.Uncompared)
	case len(u.HandingBack) > 0 && until != Settled:
		return fmt.Errorf("servers that must run until they have handed over what may be the only copies of files, or be salvaged: %v", u.HandingBack)
	}
	return nil
}
