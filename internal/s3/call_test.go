package s3

import (
	"net/http"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func TestOnlyARetrySharesItsCall(t *testing.T) {
	calls := make(chan string, 1)
	f := start(t, func(f *fixture) {
		f.backend.write = func(w object.Write) (object.Staged, error) {
			calls <- w.Call.Name
			return nil, coord.ErrConflict
		}
	})
	callOf := func(f *fixture, headers ...string) string {
		if got := f.do(http.MethodPut, "/files/k", "body", append(headers, "User-Agent: Botocore/1")...); got.status != http.StatusConflict || got.code != "ConditionalRequestConflict" {
			t.Fatalf("got %d %s", got.status, got.body)
		}
		return <-calls
	}
	const id, create = invocationHeader + ": one", "If-None-Match: *"
	first := callOf(f, id, create)
	if first == "" || callOf(f, id, create) != first || callOf(f, create) != "" {
		t.Errorf("the call %q is not that of its retry, or one without a name has a call", first)
	}
	for what, call := range map[string]string{
		"name":      callOf(f, invocationHeader+": two", create),
		"condition": callOf(f, id, "If-Match: *"),
		"key":       callOf(f.as(f.createKey(1, config.Write, bucket)), id, create),
	} {
		if call == first {
			t.Errorf("another %s has the same call", what)
		}
	}
}
