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
	graceShares   = 16
	storeShares   = 2
)

// EraseDeadline returns erase-within: the time from a delete until the file's bytes and name are in no file.
func (s Settings) EraseDeadline() time.Duration {
	return cmp.Or(s.EraseWithin, defaultEraseWithin)
}

// RenewalPeriod returns how often a route gets a new window: renew-every, or less if erase-within needs it.
func (s Settings) RenewalPeriod() time.Duration {
	return min(s.RenewEvery, s.EraseDeadline()/renewalShares)
}

// GracePeriod returns the wait before anything is forgotten: grace, or less if erase-within needs it.
// A step that waits for it must be done within two such periods.
func (s Settings) GracePeriod() time.Duration {
	return min(s.Grace, s.EraseDeadline()/graceShares)
}

// StoreDeadline returns how long a store may take, once it has dropped a record or a piece, to remove it from its files.
func (s Settings) StoreDeadline() time.Duration {
	return s.EraseDeadline() / storeShares
}
