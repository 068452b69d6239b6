package s3

import (
	"sync"
	"time"
)

const (
	maxGatewayClocks = 4096
	// Two monotonic clocks drift apart by less than one part in clockDrift.
	clockDrift = 5000
)

// gatewayClocks says how long ago a gateway's clock showed some reading, whatever the two machines' wall clocks say.
//
// Of all the requests from one gateway, the quickest is taken to have come at once. Any other has lost the difference:
// in the gateway, in earlier attempts and reservations, on the network, or unread in a socket.
type gatewayClocks struct {
	mu     sync.Mutex
	clocks map[uint32]gatewayClock
}

// gatewayClock read zero no later than at origin, as far as was known at noted.
type gatewayClock struct{ origin, noted time.Time }

func (g *gatewayClocks) since(clock uint32, reading time.Duration, now time.Time) time.Duration {
	origin := now.Add(-reading)
	g.mu.Lock()
	defer g.mu.Unlock()
	known, found := g.clocks[clock]
	if !found && len(g.clocks)%maxGatewayClocks == 0 {
		g.clocks = map[uint32]gatewayClock{} // each restart of a gateway leaves one behind
	}
	var lost time.Duration
	if found {
		lost = max(origin.Sub(known.origin)-now.Sub(known.noted)/clockDrift, 0)
	}
	g.clocks[clock] = gatewayClock{origin.Add(-lost), now}
	return lost
}
