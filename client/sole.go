package client

import (
	"net/http"
	"slices"
	"time"

	"baton.example/baton/client/shared/extension"
)

// A server cannot know whether another attempt of a write has taken effect. So it would rather let an upload go beneath
// a rival than expire it, and leaves each key that it refuses in a DeleteObjects in doubt.
// The client does know, and asks for the exact answer, which it uses only if that is safe.

// mayBeSole reports whether the client can keep the promises of extension.SoleHeader for a write that has a reservation.
func (k *call) mayBeSole(state *writeState) bool {
	if k.sender != nil {
		return k.repeatable && k.query.Has(extension.DeleteParam) && !state.sendersOwn
	}
	uploads := k.request.Method == http.MethodPut && hasBody(k.request)
	return uploads && (state.once && state.tail != nil || (k.repeatable || k.retried) && !state.placed && !state.uncertain)
}

// runSole is run for a write, which may have extension.SoleHeader. It sends the write once more if the answer
// has not allowed for another attempt.
func (k *call) runSole(state *writeState) (*http.Response, error) {
	response, err := k.run()
	if err != nil || !k.repeatable || !k.winnerHasRival() && !k.expiredInDoubt(state) {
		return response, err
	}
	_ = response.Body.Close()
	again := k.afresh()
	if hasBody(k.request) {
		if again.request.Body, err = k.request.GetBody(); err != nil {
			return nil, err
		}
	}
	again.request.Header.Del(extension.SoleHeader)
	if k.sender == nil {
		again.tellOfDoubt()
	}
	response, err = again.run()
	k.attempts = append(k.attempts, again.attempts...)
	if again.winner != nil {
		k.winner = again.winner
	}
	return response, err
}

// winnerHasRival reports whether a write with extension.SoleHeader has got an answer that another attempt may belie.
func (k *call) winnerHasRival() bool {
	sole := k.request.Header[extension.SoleHeader] != nil && hasBody(k.request)
	return sole && k.winner.speaksForItself() && slices.ContainsFunc(k.attempts, k.isRivalOfWinner)
}

// expiredInDoubt reports whether a server has given the reservation up, unaware that the write cannot start afresh.
// A gateway's senders repeat such a write themselves.
func (k *call) expiredInDoubt(state *writeState) bool {
	expired := k.sender == nil && state.shared() && k.winner.response.StatusCode == extension.StatusExpired && !k.winner.final()
	return expired && !state.uncertain && slices.ContainsFunc(k.attempts, (*attempt).uncertain)
}

// tellOfDoubt is for a write of which an earlier attempt may have taken effect. That one has sent the whole body.
func (k *call) tellOfDoubt() {
	k.request.Header.Set(extension.InDoubtHeader, "true")
	if hasBody(k.request) {
		k.request.Header.Set(extension.PlacedHeader, "true")
	}
}

// waitsInVain reports whether an upload that runSole can send again has only silent servers left to hear from.
// Its reservation may not last until they wake.
func (k *call) waitsInVain() bool {
	mayAnswer := func(a *attempt) bool { return !a.collected && !a.server.gone(a.idle()) && !a.server.doubted(a.idle()) }
	return k.sender == nil && k.winner.speaksForItself() && !slices.ContainsFunc(k.attempts, mayAnswer)
}

// speaksForItself reports whether a collected attempt's answer holds only if no other attempt has done more.
func (a *attempt) speaksForItself() bool { return a.refusals() != "" }

// refusals is the same for two collected attempts that have refused the same.
func (a *attempt) refusals() string {
	if a.err != nil {
		return ""
	}
	return a.response.Header.Get(extension.SoleHeader)
}

// isRivalOfWinner reports whether an attempt may have done what the winner has not.
func (k *call) isRivalOfWinner(a *attempt) bool {
	return a.uncertain() || a.collected && a.succeeded() && a.refusals() != k.winner.refusals()
}

// outwaitTail is outwaitDate for an upload that is sent once, and that a server may have reserved anew.
func (k *call) outwaitTail() {
	for _, a := range k.attempts {
		if a.uncertain() {
			time.Sleep(datedDoubt - a.upload.idle())
		}
	}
}
