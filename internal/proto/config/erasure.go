package config

import (
	"cmp"
	"time"
)

// Erasing a deleted file takes several steps, one after another. Each has a share of erase-within:
//
//	1/8  until the parts of a multipart file are deleted too, which takes two grace periods
//	1/4  until a floor passes the tombstones, which takes one renewal period, or a floor's lifetime during a loan
//	1/8  until the tombstones and the blobs are dropped, which takes two grace periods
//	1/2  until the stores have removed from their files what was dropped
//
// A step that passes its share is called late, so the whole is not late unless some step is. A healthy step needs at most
// half of its share: where renew-every or grace is too long for that, it gives way. Safety depends on neither.
const (
	defaultEraseWithin = 24 * time.Hour

	floorShares = 4
	loopShares  = 8
	graceShares = 4 * loopShares
	storeShares = 2
)

// EraseDeadline returns erase-within: the time from a delete until the file's bytes and name are in no file.
func (s Settings) EraseDeadline() time.Duration {
	return cmp.Or(s.EraseWithin, defaultEraseWithin)
}

// FloorLifetime returns the age at which a route's floor must be renewed, even during a loan or just before a move.
func (s Settings) FloorLifetime() time.Duration {
	return s.FloorDeadline() / 2
}

// LoopDeadline returns the lag past which a loop that deletes parts, tombstones or blobs makes erasing late.
func (s Settings) LoopDeadline() time.Duration {
	return s.EraseDeadline() / loopShares
}

// FloorDeadline returns the age past which a floor makes erasing late, since it leaves too little for the other steps.
func (s Settings) FloorDeadline() time.Duration {
	return s.EraseDeadline() / floorShares
}

// RenewalPeriod returns how often a route gets a new window: renew-every, or less if erase-within needs it.
func (s Settings) RenewalPeriod() time.Duration {
	return min(s.RenewEvery, s.FloorLifetime()/2)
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
