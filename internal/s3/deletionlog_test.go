package s3

import (
	"net/http"
	"strings"
	"testing"
)

func TestNothingIsDeletedWhileItsLineMightBeDropped(t *testing.T) {
	f := start(t, func(f *fixture) { f.logCrowded = func() bool { return true } })
	f.put("k", "text")
	for _, path := range []string{"/files/k", "/files"} {
		if r := f.do(http.MethodDelete, path, ""); r.code != "SlowDown" {
			t.Errorf("DELETE %s: %d %s", path, r.status, r.body)
		}
	}
	if r := f.do(http.MethodPost, "/files?delete", "<Delete><Object><Key>k</Key></Object></Delete>"); !strings.Contains(r.body, "SlowDown") {
		t.Errorf("DeleteObjects: %d %s", r.status, r.body)
	}
	if r := f.do(http.MethodGet, "/files/k", ""); r.body != "text" {
		t.Errorf("GET: %d %s", r.status, r.body)
	}
}
