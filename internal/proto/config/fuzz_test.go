package config

import (
	"bytes"
	"testing"

	"baton.example/baton/internal/proto/record"
)

// use does what servers do with a config that they have accepted, none of which may panic or fail.
func use(t *testing.T, c *Config) {
	for b := range c.Buckets() {
		r := c.RouteOf(record.Key{Bucket: b.ID, Name: "key"})
		for _, id := range OwnersOf(r.Consulted(r.Current(0, 0).Num)) {
			c.Since(r, id)
		}
	}
	again, err := Decode(c.Encode())
	if err != nil {
		t.Fatal("an accepted config does not decode:", err)
	}
	if !bytes.Equal(again.Encode(), c.Encode()) {
		t.Fatal("an accepted config decodes as another")
	}
}

func FuzzApply(f *testing.F) {
	for v, d := range history() {
		f.Add(uint8(v), d.Encode())
	}
	f.Fuzz(func(t *testing.T, version uint8, delta []byte) {
		c := apply(t, &Config{}, history()[:min(int(version), len(history()))]...)
		before := c.Encode()
		if next, _, err := c.Apply(delta); err == nil {
			use(t, next)
		}
		if !bytes.Equal(c.Encode(), before) {
			t.Fatal("Apply changed the older config")
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(sample(f).Encode())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if c, err := Decode(snapshot); err == nil {
			use(t, c)
		}
	})
}
