package config

import (
	"fmt"
	"testing"
)

func manyBuckets(b *testing.B) *Config {
	d := Delta{Format: 4, Boots: []Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}}
	for i := range 100_000 {
		d.CreateBuckets = append(d.CreateBuckets, NewBucket{Name: fmt.Sprint("b", i), Owners: Owners{1, 2, 3}})
	}
	return apply(b, new(Config), d)
}

func BenchmarkApply(b *testing.B) {
	c, delta := manyBuckets(b), (&Delta{Open: []Progress{{500, 1}}}).Encode()
	for b.Loop() {
		var err error
		if c, _, err = c.Apply(delta); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	c := manyBuckets(b)
	for b.Loop() {
		c.Encode()
	}
}

func BenchmarkDecode(b *testing.B) {
	snapshot := manyBuckets(b).Encode()
	for b.Loop() {
		if _, err := Decode(snapshot); err != nil {
			b.Fatal(err)
		}
	}
}
