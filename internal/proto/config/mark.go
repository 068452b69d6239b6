package config

import "time"

// MarkDelay returns how long a floor stands before the sweep may make it a mark. That is grace, unless it would leave
// the sweep too little time before the next window opens.
func (s Settings) MarkDelay() time.Duration {
	const shares = 2
	return min(s.GracePeriod(), s.RenewalPeriod()/shares)
}
