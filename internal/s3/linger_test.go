package s3

import (
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/quota"
)

func TestARefusedUploadGetsItsErrorWheneverItLooks(t *testing.T) {
	f := start(t, func(f *fixture) {
		f.backend.write = func(object.Write) (object.Staged, error) { return nil, quota.ErrOverQuota }
	})
	large := strings.Repeat("x", 64<<20) // more than the sockets hold
	for when, withheld := range map[string]int{"after its last byte": 0, "before its first": len(large)} {
		if got := f.open(f.signed(http.MethodPut, "/files/k", large), withheld).reply(); got.code != "QuotaExceeded" {
			t.Errorf("%s: got %+v", when, got)
		}
	}
	// SDKs wait for 100 Continue only for a moment, and then send the body all the same.
	if got := f.open(f.signed(http.MethodPut, "/files/k", large, "Expect: 100-continue"), 0).reply(); got.code != "QuotaExceeded" {
		t.Errorf("with Expect: got %+v", got)
	}
}
