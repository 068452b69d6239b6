package console

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestNoCredentialActsAsAMember(t *testing.T) {
	command := func(name string) *wire.Request { return &wire.Request{Admin: &wire.Admin{Command: name}} }
	for _, r := range []*wire.Request{
		{Commit: &wire.Commit{}}, {GetCopy: &wire.GetCopy{}}, {Drop: &wire.Drop{}}, {Watch: &wire.Watch{}}, {Register: &wire.Register{}},
		{Bucket: &wire.BucketChange{}}, command("member.fetch"), command(api.CommandCreateCredential), command(api.CommandImportKey),
		command(api.CommandDemote), command(api.CommandCarryTeams), command(api.CommandReportStandby),
	} {
		if _, role, err := screen(r); err == nil {
			t.Errorf("the role %s may send %+v", api.NameOf(role), r)
		}
	}
	for _, r := range []*wire.Request{{Ping: &wire.Ping{}}, {Tally: &wire.Tally{}}, {Audit: &wire.Audit{}}, command(api.CommandStatus)} {
		r.From.Server, r.Commit = 1, &wire.Commit{}
		if passed, _, err := screen(r); err != nil || passed.From.Server != 0 || passed.Commit != nil {
			t.Errorf("%+v passed as %+v: %v", r, passed, err)
		}
	}
}

// stuckBody is a body that has been begun, and does not end for a minute.
type stuckBody struct{ begun *atomic.Int64 }

func (b stuckBody) Read([]byte) (int, error) {
	b.begun.Add(1)
	time.Sleep(time.Minute)
	return 0, io.ErrUnexpectedEOF
}

func TestLargeRequestsShareOneBudget(t *testing.T) {
	for role, want := range map[config.Role]int64{config.Watch: 0, config.ManageTeams: 0, config.Operate: 1} {
		synctest.Test(t, func(t *testing.T) {
			c := New(nil, clusterSecret, nil)
			var begun atomic.Int64
			var requests sync.WaitGroup
			for range 32 {
				requests.Go(func() {
					r := httptest.NewRequest(http.MethodPost, forwardPath, stuckBody{&begun})
					r.ContentLength = 16_000_000
					c.forward(httptest.NewRecorder(), r, visitor{role: role})
				})
			}
			requests.Wait()
			if begun.Load() != want {
				t.Errorf("with the role %v, %d of the bodies were read, and not %d", role, begun.Load(), want)
			}
		})
	}
}
