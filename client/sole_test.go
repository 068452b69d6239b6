package client

import (
	"net/http"
	"slices"
	"testing"

	"baton.example/baton/client/shared/extension"
)

type anySender struct{ Sender }

// An attempt that is left unheard is in doubt, and would turn the refusal of a locked version into a 500.
func TestARefusalInADeleteObjectsAwaitsEveryOtherAttempt(t *testing.T) {
	const attempts = 3
	k := &call{sender: anySender{}, results: make(chan *attempt, attempts), pending: attempts}
	for range attempts {
		refusal := &http.Response{StatusCode: http.StatusOK, Header: http.Header{extension.SoleHeader: {"1"}}}
		k.attempts = append(k.attempts, &attempt{response: refusal})
		k.results <- k.attempts[len(k.attempts)-1]
	}
	k.winner = <-k.results
	k.collect(k.winner)
	k.awaitOtherAttempts()
	if slices.ContainsFunc(k.attempts, k.isRivalOfWinner) {
		t.Errorf("%d of three attempts that have refused the same are left in doubt", k.pending)
	}
}
