package mirror

import (
	"net/http"
	"testing"

	"baton.example/baton/client/shared/extension"
)

// cutOffAtWrite has a run lose the destination at its first write, which takes effect or not.
func (v *move) cutOffAtWrite(takesEffect bool) {
	cutOff := false
	v.to.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if !cutOff && !isWrite(r) {
			return serve()
		}
		if !cutOff && takesEffect {
			serve()
		}
		cutOff = true
		return nil
	}
	v.run("0 copied, 0 unchanged, 0 deleted, not a")
	v.to.meddle = nil
}

func TestADeletedCopyWhoseAnswerWasLostStaysDeleted(t *testing.T) {
	v := newMove(t, "a")
	v.cutOffAtWrite(true)
	v.expectEqual()
	v.to.save("a", nil)
	for range 2 {
		v.run("0 copied, 0 unchanged, 0 deleted, not a")
		v.expect(nil)
	}
	v.run("1 copied, 0 unchanged, 0 deleted", acceptingLoss)
}

func TestAFileInDoubtIsCopiedOnlyIfTheFeedShowsThatItWasNeverThere(t *testing.T) {
	v := newMove(t, "a")
	v.cutOffAtWrite(false)
	v.to.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if r.URL.Query().Has(extension.ChangesParam) {
			return refusal(http.StatusServiceUnavailable, "ServiceUnavailable")
		}
		return serve()
	}
	v.run("0 copied, 0 unchanged, 0 deleted, not a")
	v.to.meddle = nil
	v.run("1 copied, 0 unchanged, 0 deleted")

	v.state = t.TempDir()
	v.to.save("a", nil)
	v.cutOffAtWrite(true)
	v.to.save("a", nil)
	v.to.trimmed = len(v.to.log)
	v.run("0 copied, 0 unchanged, 0 deleted, not a")
}
