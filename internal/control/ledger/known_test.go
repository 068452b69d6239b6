package ledger

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
)

// No other server was there to note the version. To the members this is TestRebootedMembersBeginWithoutOneServer.
func TestRebootedMembersKeepAVersionThatWasMadeBesideALoneServer(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0, 1, 2, 3)
	rollBack := p.save(0, 1, 2)
	for _, s := range p.servers[:3] {
		s.stop()
	}
	p.append(1)
	p.teach(3)
	p.stop(0, 1, 2)
	rollBack()
	p.reboot(0, 1, 2)
	p.servers[3].stop()
	for i := range 3 {
		p.startServer(i)
	}
	p.start(0, 1, 2)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var broken error
	if v, err := Recover(ctx, p.client, p.addresses(), nil, func(reason string) {
		if strings.Contains(reason, "missing: s4") {
			cancel()
		}
	}); err == nil && v < p.config.Version {
		broken = fmt.Errorf("the members begin at version %d of %d", v, p.config.Version)
	}
	known.Bug(t, broken)
}
