package ledger

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
)

// forks returns an error if the members begin below the version that was last appended, and nil if they wait for the reason given.
func (p *plane) forks(reason string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	v, err := Recover(ctx, p.client, p.addresses(), nil, func(now string) {
		if strings.Contains(now, reason) {
			cancel()
		}
	})
	if err == nil && v < p.config.Version {
		return fmt.Errorf("the members begin at version %d of %d", v, p.config.Version)
	}
	return nil
}

func TestRebootedMembersKeepAVersionThatOnlyADeadServerHas(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0, 1, 2, 3)
	rollBack := p.save(0, 1, 2)
	p.append(1)
	p.teach(3)
	p.stop(0, 1, 2)
	rollBack()
	p.reboot(0, 1, 2)
	p.servers[3].stop()
	p.start(0, 1, 2)
	known.Bug(t, p.forks("missing: s4"))
}

// The member that both lists share is down, and the new members have reached no server since they began.
func TestRemovedMembersFoundNothingBeforeAServerKnowsTheNewList(t *testing.T) {
	p, former, _ := changedPlaneUntold(t)
	p.members = former
	p.start(1, 2)
	known.Bug(t, p.forks("has been removed"))
}
