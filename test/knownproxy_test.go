//go:build known && browser

package test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/check/known"
)

func TestHAProxyBreaksOffALargeUploadIfItsServerFreezes(t *testing.T) {
	t.Parallel()
	var broken error
	if status, _ := sendToAServerThatFreezes(t, http.MethodPut, strings.Repeat("x", 2<<20)); status == 0 {
		broken = errors.New("the upload is still waiting")
	}
	known.Bug(t, broken)
}
