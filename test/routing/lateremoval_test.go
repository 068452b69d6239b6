package routing

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/gateway"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// A write whose reservation comes late goes to one server only (rule P1). A removal by id may go to any number.
func TestARemovalWithALateReservationOutlastsItsServer(t *testing.T) {
	c := startWithoutHedges(t)
	_, url := c.stock(gateway.MaxKept)
	url += "/" + bucket
	version := record.VersionRef{ID: record.Ballot{Window: 1, Counter: 1}}
	var lost atomic.Bool
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.URL.Query().Has(extension.ReserveParam) {
			time.Sleep(coord.Lenient + 100*time.Millisecond) // the promise's bound
		}
		if isWrite(r) && r.Header.Get(extension.TimeHeader) == "" {
			t.Error("the removal has no date, by which to spare later tags")
		}
		if isWrite(r) && lost.CompareAndSwap(false, true) {
			loseTheAnswer(id, w, r, front)
		} else {
			front.ServeHTTP(w, r)
		}
	})
	if status, body := send(c.signed(http.MethodDelete, url+"/k?versionId="+version.String(), nil)); status != http.StatusNoContent {
		t.Errorf("got %d %s", status, body)
	}
}
