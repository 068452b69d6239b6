package s3

import (
	"log/slog"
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

type lineSender chan string

func (s lineSender) Write(p []byte) (int, error) {
	s <- string(p)
	return len(p), nil
}

func TestDeletionsAreLoggedAtEveryLevel(t *testing.T) {
	lines := make(lineSender, 10)
	f := start(t, func(f *fixture) {
		f.log = slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelError}))
	})
	f.put("k", "text")
	f.do(http.MethodPost, "/files?delete", "<Delete><Object><Key>k</Key><VersionId>null</VersionId></Object></Delete>")
	f.do(http.MethodDelete, "/files?lifecycle", "")
	for _, want := range []string{
		"msg=deleted bucket=files file_sha256=8254c329a92850f6 version_id=null access_key=root",
		`msg="lifecycle rules set" bucket=files rules=0 sure=true access_key=root`,
	} {
		if len(lines) == 0 || !strings.Contains(<-lines, want) {
			t.Errorf("the next line lacks %s", want)
		}
	}
}
