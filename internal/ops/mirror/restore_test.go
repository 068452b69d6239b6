package mirror

import (
	"net/http"
	"testing"

	"baton.example/baton/client/shared/extension"
)

func TestARestoreGoesOnAtTheOtherSite(t *testing.T) {
	v := newMove(t, "a", "b")
	restoring := func(m *Mirror) { m.Restore, m.Delete = true, false }
	var mark string
	v.to.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		v.to.mu.Lock()
		mark += r.URL.Query().Get(extension.SnapshotParam)
		v.to.mu.Unlock()
		return serve()
	}
	v.run("2 copied, 0 unchanged, 0 deleted", restoring)
	if mark == "" {
		t.Fatal("the other site could import nothing for the bucket")
	}

	promoted := newBaton()
	promoted.buckets = v.to.buckets
	promoted.meddle = func(_ *http.Request, serve func() *http.Response) *http.Response {
		answer := serve()
		answer.Header.Set(extension.SnapshotHeader, mark)
		answer.Header.Set(extension.TwinHeader, "1 1")
		return answer
	}
	v.to = promoted
	promoted.save("b", nil)
	v.run("0 copied, 1 unchanged, 0 deleted, not b", restoring)
}
