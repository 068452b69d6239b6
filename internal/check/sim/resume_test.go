package sim

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// ask runs an operator's command, which must succeed.
func ask[Result any](s *script, command func(*admin.Client) (*Result, error)) (result *Result) {
	s.t.Helper()
	err := errors.New("stuck: the command has not ended")
	s.outside.Do(time.Minute, func() { result, err = command(s.operator()) })
	if err != nil {
		s.t.Fatal(err)
	}
	return result
}

func (s *script) resume(order api.Resume) api.Waiting {
	s.t.Helper()
	return ask(s, func(c *admin.Client) (*api.Resumed, error) { return c.Resume(order) }).Waiting
}

func (s *script) mustRefuse(want *call, n *node, within time.Duration) {
	s.t.Helper()
	if s.readsOnly(want, n, within) {
		s.t.Fatal("value: the route serves on the word of disks that are in doubt")
	}
}

// cutPowerAfterAWrite has dead and the first survivor acknowledge a write that the second misses.
// Then all three lose power, and the survivors start again.
func (s *script) cutPowerAfterAWrite(dead, first, second *node) *call {
	s.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || p.From == second.name || p.To == second.name }
	put := s.beginPut(first, false)
	s.awaitOK("the put", put)
	for _, n := range []*node{dead, first, second} {
		s.cutPower(n)
	}
	s.net.Meddle = func(*world.Packet) {}
	s.boot(first)
	s.boot(second)
	s.until("the boots", func() bool { return first.serving() && second.serving() })
	return put
}

func TestRebootedServersServeBesideADeadOwnerOnceResumed(t *testing.T) {
	s, a, b, c := trio(t)
	put := s.cutPowerAfterAWrite(b, a, c)
	s.mustRefuse(put, c, 2*time.Minute)

	want := api.Waiting{Routes: 1, Down: []string{b.name}, Rebooted: []string{a.name, c.name}}
	status := ask(s, (*admin.Client).Status)
	salvage := ask(s, func(c *admin.Client) (*api.Salvaged, error) { return c.Salvage(api.Salvage{}) })
	for who, got := range map[string]api.Waiting{
		"status": status.Stopped.ForResume, "salvage": salvage.Left.ForResume, "a dry run": s.resume(api.Resume{DryRun: true}),
	} {
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s says that %+v waits, and not %+v", who, got, want)
		}
	}
	if troubles := strings.Join(status.Troubles(), "; "); strings.Contains(troubles, "catching up") {
		t.Errorf("status blames healthy servers: %s", troubles)
	}
	s.mustRefuse(put, c, 10*time.Second)

	if got := s.resume(api.Resume{}); !reflect.DeepEqual(got, want) {
		t.Errorf("%+v is resumed, and not %+v", got, want)
	}
	s.mustServe(put, c)
	if again := s.resume(api.Resume{}); again.Routes != 0 {
		t.Errorf("%+v is resumed a second time", again)
	}

	// The dead server is not given up. It returns with its disk, and learns what it has missed.
	put = s.beginPut(a, false)
	s.awaitOK("the later put", put)
	s.boot(b)
	s.wait(30 * time.Second)
	s.kill(a)
	s.mustServe(put, b)
}

func TestAnOperatorsWordCoversNoLaterReboot(t *testing.T) {
	s, a, b, c := trio(t)
	put := s.cutPowerAfterAWrite(b, a, c)
	s.wait(5 * time.Second)
	s.resume(api.Resume{})
	s.mustServe(put, c)
	s.cutPower(a)
	s.boot(a)
	s.mustRefuse(put, c, time.Minute)
}

func TestResumeTrustsNoDiskThatIsKnownToBeLost(t *testing.T) {
	s, a, b, c := trio(t)
	backup := a.disk.Clone(s.Rand)
	put := s.cutPowerAfterAWrite(b, a, c)
	s.cutPower(a)
	s.replaceDisk(a, backup.Synced(s.Rand))
	s.boot(a)
	s.wait(5 * time.Second)
	if got := s.resume(api.Resume{}); got.Routes != 0 {
		t.Errorf("value: %+v is resumed", got)
	}
	s.mustRefuse(put, c, 30*time.Second)
	if stopped := ask(s, (*admin.Client).Status).Stopped; stopped.ForSalvage.Routes != 1 || stopped.ForResume.Routes != 0 {
		t.Errorf("status says %+v", stopped)
	}
}

func TestResumeAfterNeedsNoOperator(t *testing.T) {
	settings := trioSettings()
	settings.ResumeAfter = time.Minute
	s, a, b, c := trioWith(t, settings)
	s.wait(5 * time.Minute)
	put := s.cutPowerAfterAWrite(b, a, c)
	s.mustRefuse(put, c, 55*time.Second)
	if !s.readsOnly(put, c, 10*time.Second) {
		t.Fatal("stuck: the route is not resumed")
	}
	if changes := s.config.Changes; len(changes) != 1 || changes[0].By != "resume-after" {
		t.Errorf("the record of changes is %+v", changes)
	}
}

func TestARouteWithTwoDeadOwnersRefusesPromptly(t *testing.T) {
	s, a, b, c := trio(t)
	s.cutPower(a)
	b.process.Pause()
	began := s.Elapsed()
	err := s.try(c, getOf(filesBucket, "k"))
	if took := s.Elapsed() - began; !errors.Is(err, coord.ErrUnavailable) || took > core.Silence+2*time.Second {
		t.Fatalf("stuck: the first call ends with %v after %v", err, took)
	}
	for _, next := range []struct {
		name   string
		within time.Duration
		call   func(*session) error
	}{
		{"a read", 5 * ms, getOf(filesBucket, "k")},
		{"a small write", 5 * ms, putOf(filesBucket, "k", 10)},
		{"a large write", time.Second, putOf(filesBucket, "k", 300_000)},
		{"a listing", 5 * ms, func(o *session) error {
			_, err := o.Records.List(filesBucket, coord.Selection{Limit: 10})
			return err
		}},
	} {
		began = s.Elapsed()
		err := s.try(c, next.call)
		if took := s.Elapsed() - began; !errors.Is(err, coord.ErrUnavailable) || took > next.within {
			t.Errorf("stuck: %s ends with %v after %v", next.name, err, took)
		}
	}
}

// The controller cannot hear two owners, or else the coordinator cannot for a short while. Neither is a reason to refuse.
func TestOwnersThatOnlyOneProcessMissesAreWaitedFor(t *testing.T) {
	for _, controller := range []bool{true, false} {
		s, a, b, c := trio(t)
		before, lasts := 4*time.Second, 8*time.Second
		if !controller {
			before, lasts = 1500*ms, 2200*ms
		}
		until := s.Elapsed() + lasts
		s.net.Meddle = func(p *world.Packet) {
			isDeaf := func(name string) bool { return controller && s.nodeNamed(name) == nil || !controller && name == c.name }
			pair := []*node{a, b}
			cut := isDeaf(p.From) && named(pair, p.To) || isDeaf(p.To) && named(pair, p.From)
			p.Lost = p.Lost || cut && s.Elapsed() < until
			if p.Request.Query != nil {
				p.Delay += 200 * time.Millisecond
			}
		}
		s.wait(before)
		if err := s.try(c, getOf(filesBucket, "absent")); !errors.Is(err, object.ErrNoSuchKey) {
			t.Errorf("stuck: with the controller cut off (%v), a read ends with %v", controller, err)
		}
	}
}
