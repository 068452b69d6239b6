package record

import (
	"fmt"
	"strings"
)

//msgp:ignore Reign

// Reign counts the promotions in a pair of sites. Each site numbers its own windows, so ballots order a key's writes
// only within one reign. Clients therefore see the reign ahead of the ballot.
type Reign uint32

// reignMark sorts above the window of every ballot that is shown without a reign.
const reignMark = "ffffffff"

// Version is a ballot as clients see it. It sorts as text in the order of reigns, and then of ballots.
func (r Reign) Version(v Ballot) string {
	if r == 0 {
		return v.String()
	}
	return fmt.Sprintf("%s.%08x.%s", reignMark, uint32(r), v)
}

// Sequencer does the same for an event's sequencer, which may be empty.
func (r Reign) Sequencer(ofBallot string) string {
	if r == 0 || ofBallot == "" {
		return ofBallot
	}
	return fmt.Sprintf("%s%08X%s", strings.ToUpper(reignMark), uint32(r), ofBallot)
}

// WithoutReign returns the part of a Version that names one write at one site, whichever site has led since.
func WithoutReign(version string) string {
	rest, hasReign := strings.CutPrefix(version, reignMark+".")
	if !hasReign {
		return version
	}
	_, ballot, _ := strings.Cut(rest, ".")
	return ballot
}
