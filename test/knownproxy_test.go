//go:build known && browser

package test

import (
	"errors"
	"net/http"
	"testing"

	"baton.example/baton/internal/check/known"
)

func TestHAProxyBreaksOffAWriteIfItsServerFreezes(t *testing.T) {
	t.Parallel()
	var broken error
	if sendToAServerThatFreezes(t, http.MethodPut, "saved", singleFaultLimit) == 0 {
		broken = errors.New("the write is still waiting")
	}
	known.Bug(t, broken)
}
