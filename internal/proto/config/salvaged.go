package config

import (
	"cmp"

	"baton.example/baton/internal/proto/format"
)

// SalvagedAtFormat is the format from which a server has SalvagedAt. An older process would drop it from its snapshots.
const SalvagedAtFormat format.Level = 4

// SalvageMark is zero until a salvage has done without some records, and rises with each.
// It also rises if a server that was written off in an earlier format loses its disk again.
func (c *Config) SalvageMark() (mark uint64) {
	for s := range c.Servers() {
		if s.WrittenOff {
			mark += uint64(cmp.Or(s.SalvagedAt, s.Lost))
		}
	}
	return mark
}
