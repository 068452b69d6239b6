package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
)

func TestANewControllerCountsOnNoDeadServer(t *testing.T) {
	withFleet(t, 3, 1, func(f *fleet) {
		time.Sleep(5 * time.Second)
		f.kill(1, 2)
		before := must(f.admin.Status())(f.cluster)
		f.failOver()
		time.Sleep(4 * core.Tick)
		after := must(f.admin.Status())(f.cluster)
		equal(f.cluster, "the health of a dead server", after.Servers[0].Health, api.Down)
		equal(f.cluster, "routes that refuse", after.Routes.Refusing, 1)
		equal(f.cluster, "the margin", after.Storage.FailuresTolerated, before.Storage.FailuresTolerated)
	})
}
