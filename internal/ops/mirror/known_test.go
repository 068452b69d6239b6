package mirror

import (
	"errors"
	"net/http"
	"testing"

	"baton.example/baton/internal/check/known"
)

func TestADeletedCopyWhoseAnswerWasLostStaysDeleted(t *testing.T) {
	v := newMove(t, "a")
	written := false
	v.to.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		answer := serve()
		if written = written || isWrite(r); written {
			return nil
		}
		return answer
	}
	v.run("0 copied, 0 unchanged, 0 deleted, not a")
	v.expectEqual()
	v.to.meddle = nil
	v.to.save("a", nil)
	m := &Mirror{From: clientOf(t, v.from), To: clientOf(t, v.to), State: v.state}
	if _, err := m.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	var revived error
	if v.to.buckets[bucket]["a"] != nil {
		revived = errors.New("the deleted file is back")
	}
	known.Bug(t, revived)
}
