package console

import (
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

type deadMembers struct{}

func (deadMembers) Send(_ string, _ *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	done(nil, errors.New("refused"))
}

func TestTheMembersAreShownWithNoController(t *testing.T) {
	t.Parallel()
	console := New(admin.NewClient(env.Real(0), deadMembers{}, []string{"c1"}), clusterSecret, slog.New(slog.DiscardHandler))
	r := &rig{handler: console.Server().Handler}
	console.watcher.probeMembers()
	w := r.do("GET /api/overview", r.signIn(t), "")
	if w.Code != http.StatusBadGateway || !strings.Contains(w.Body.String(), `"address":"c1","up":false`) {
		t.Errorf("got %d: %s", w.Code, w.Body)
	}
}
