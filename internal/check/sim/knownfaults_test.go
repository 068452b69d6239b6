package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
)

func TestARebootedServerServesBesideADeadOwner(t *testing.T) {
	s, a, b, c := trio(t)
	s.kill(b)
	put := s.beginPut(a, false)
	s.awaitOK("the put", put)
	s.cutPower(a)
	s.boot(a)
	s.until("the boot", a.serving)
	var broken error
	if !s.readsOnly(put, c, 2*time.Minute) {
		broken = errors.New("two owners are up with whole disks, and the route refuses")
	}
	s.boot(b)
	s.mustServe(put, c)
	known.Bug(t, broken)
}
