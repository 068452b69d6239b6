package ledger

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
)

func TestOneMemberRebootsWhileAZoneIsDown(t *testing.T) {
	p := runningPlane(t, 3)
	p.teach(0, 1, 2, 3)
	p.servers[2].stop()
	p.servers[3].stop()
	p.stop(0, 1, 2) // or the second might still say that it leads
	p.reboot(0)
	p.start(0, 1)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var broken error
	_, err := Recover(ctx, p.client, p.addresses(), nil, func(reason string) {
		if strings.Contains(reason, "all servers but one must answer") {
			broken = errors.New(reason)
			cancel()
		}
	})
	if err != nil && broken == nil {
		t.Fatal(err)
	}
	known.Bug(t, broken)
}
