package config

import (
	"cmp"
	"time"
)

// Erasing a deleted file takes several steps, one after another. Each has a share of erase-within:
//
//	1/8  two grace periods, until the parts of a multipart file are deleted too
//	1/8  one renewal period, until a floor passes the tombstones
//	1/8  two grace periods, until the tombstones and the blobs are dropped
//	1/2  until the stores have removed from their files what was dropped
//	1/8  spare, for windows to complete and messages to arrive
//
// Where renew-every or grace is longer than its share, it gives way. Safety depends on neither.
const (
	defaultEraseWithin = 24 * time.Hour

	renewalShares = 8
	loopShares    = 8
	graceShares   = 16
	storeShares   = 2
)

// EraseDeadline returns erase-within: the time from a delete until the file's bytes and name are in no file.
func (s Settings) EraseDeadline() time.Duration {
	return cmp.Or(s.EraseWithin, defaultEraseWithin)
}

// FloorLifetime returns the age at which a route's floor must be renewed, even during a loan or just before a move.
func (s Settings) FloorLifetime() time.Duration {
	return s.EraseDeadline() / renewalShares
}

// LoopDeadline returns the lag past which a loop that deletes parts, tombstones or blobs makes erasing late.
//
// Two of these, FloorDeadline and StoreDeadline add up to erase-within, so the whole is not late unless some step is.
// They are longer only where grace or renew-every is so near its share that a healthy step would be called late.
func (s Settings) LoopDeadline() time.Duration {
	return max(s.EraseDeadline()/loopShares, 4*s.GracePeriod())
}

// FloorDeadline returns the age past which a floor makes erasing late, since it leaves too little for the other steps.
func (s Settings) FloorDeadline() time.Duration {
	return s.FloorLifetime() + max(s.FloorLifetime(), 2*s.RenewalPeriod())
}

// RenewalPeriod returns how often a route gets a new window: renew-every, or less if erase-within needs it.
func (s Settings) RenewalPeriod() time.Duration {
	return min(s.RenewEvery, s.FloorLifetime())
}

// GracePeriod returns the wait before anything is forgotten: grace, or less if erase-within needs it.
// A step that waits for it must be done within two such periods.
func (s Settings) GracePeriod() time.Duration {
	return min(s.Grace, s.LongestGrace())
}

// LongestGrace returns the most that erase-within lets such a wait last.
func (s Settings) LongestGrace() time.Duration {
	return s.EraseDeadline() / graceShares
}

// StoreDeadline returns how long a store may take, once it has dropped a record or a piece, to remove it from its files.
func (s Settings) StoreDeadline() time.Duration {
	return s.EraseDeadline() / storeShares
}
