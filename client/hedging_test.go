package client

import "testing"

func TestHedgesAreABoundedShare(t *testing.T) {
	var h hedging
	hedges := 0
	for range 10000 {
		h.earn()
		if h.afford() {
			hedges++
		}
	}
	if most := 10000/hedgeCost + hedgeBurst; hedges > most || hedges < most-1 {
		t.Errorf("%d hedges, want %d", hedges, most)
	}
}
