package record

import (
	"fmt"
	"slices"
)

//msgp:vartuple Totals BootCount Meters

// Totals is what a bucket has served.
type Totals struct{ Calls, BytesIn, BytesOut int64 }

// Plus returns the sum.
func (t Totals) Plus(o Totals) Totals {
	return Totals{t.Calls + o.Calls, t.BytesIn + o.BytesIn, t.BytesOut + o.BytesOut}
}

// Minus returns the difference.
func (t Totals) Minus(o Totals) Totals {
	return Totals{t.Calls - o.Calls, t.BytesIn - o.BytesIn, t.BytesOut - o.BytesOut}
}

// Max returns the greater of each field.
func (t Totals) Max(o Totals) Totals {
	return Totals{max(t.Calls, o.Calls), max(t.BytesIn, o.BytesIn), max(t.BytesOut, o.BytesOut)}
}

// BootCount is all that one boot of a server had served of a bucket at some time.
type BootCount struct {
	Server uint32
	Boot   uint64
	Totals Totals
}

// Meters is the value of a bucket's record MetersKey, from format 7. It is a grow-only counter: to take a count twice,
// or an old one late, changes nothing.
type Meters struct {
	// Ended is the sum over the boots that a later one has followed.
	Ended Totals
	// Boots has the last boot of each server.
	Boots []BootCount
}

// Take adds what is new in a count, and reports whether anything is.
func (m *Meters) Take(c BootCount) bool {
	i := slices.IndexFunc(m.Boots, func(b BootCount) bool { return b.Server == c.Server })
	if i < 0 {
		m.Boots = append(m.Boots, c)
		return true
	}
	was := m.Boots[i]
	if c.Boot > was.Boot {
		m.Ended, m.Boots[i] = m.Ended.Plus(was.Totals), c
	} else if c.Boot == was.Boot {
		m.Boots[i].Totals = was.Totals.Max(c.Totals)
	}
	return m.Boots[i] != was
}

// Sum returns the bucket's totals.
func (m *Meters) Sum() Totals {
	sum := m.Ended
	for _, b := range m.Boots {
		sum = sum.Plus(b.Totals)
	}
	return sum
}

const metersHeader = "meters"

// Record returns the record that stores m. It is live, since a tombstone would be forgotten, and has no Weight.
func (m *Meters) Record() (Record, error) {
	data, err := m.MarshalMsg(nil)
	return Record{Live: true, Meta: Meta{Headers: []Header{{metersHeader, string(data)}}}}, err
}

// MetersIn returns what the record MetersKey stores.
func MetersIn(r *Record) (m Meters, err error) {
	for _, header := range r.Meta.Headers {
		if header.Name != metersHeader {
			continue
		}
		if _, err := m.UnmarshalMsg([]byte(header.Value)); err != nil {
			return m, fmt.Errorf("decoding a bucket's meters: %w", err)
		}
	}
	return m, nil
}
