package config

import "time"

// MarkDelay returns how long a floor stands before the sweep may make it a mark. That is grace, unless it would leave
// the sweep too little time before the next window opens, which may be half a renewal period after the floor has risen.
func (s Settings) MarkDelay() time.Duration {
	const shares = 4
	return min(s.GracePeriod(), s.RenewalPeriod()/shares)
}
