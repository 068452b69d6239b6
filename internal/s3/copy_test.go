package s3

import (
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// Another client's write is acknowledged after the copy has read the file, and before it commits.
func TestACopyOntoItselfUndoesNoWrite(t *testing.T) { raceACopyOntoItself(t, "files/k") }

func TestACopyOfNullOntoItselfUndoesNoWrite(t *testing.T) {
	raceACopyOntoItself(t, "files/k?versionId=null")
}

func raceACopyOntoItself(t *testing.T, source string) {
	for name, test := range map[string]struct {
		method, body string
		rivals       int
		status       int
		stamped      string
	}{
		"replaced":                     {http.MethodPut, "new", 1, http.StatusOK, "yes"},
		"replaced with the same bytes": {http.MethodPut, "old", 1, http.StatusOK, "yes"},
		"deleted":                      {http.MethodDelete, "", 1, http.StatusNotFound, ""},
		"replaced every time":          {http.MethodPut, "new", 100, http.StatusServiceUnavailable, ""},
	} {
		t.Run(name, func(t *testing.T) {
			copies := 0
			f := start(t, func(f *fixture) {
				f.backend.write = func(w object.Write) (object.Staged, error) {
					if w.If != nil { // the copy, and not its rival
						copies++
						if copies <= test.rivals {
							f.do(test.method, "/files/k", test.body)
						}
					}
					return f.backend.Backend.Stage(access.Caller{}, w)
				}
			})
			f.put("k", "old")
			got := f.do(http.MethodPut, "/files/k", "", "X-Amz-Copy-Source: "+source, directiveHeader+": REPLACE", "X-Amz-Meta-Stamped: yes")
			if got.status != test.status || test.status == http.StatusOK && copies != 2 {
				t.Errorf("after %d copies: %d %s", copies, got.status, got.body)
			}
			f.holds("k", test.body)
			if stamped := f.do(http.MethodHead, "/files/k", "").header.Get("X-Amz-Meta-Stamped"); stamped != test.stamped {
				t.Errorf("the metadata is %q", stamped)
			}
		})
	}
}

// Once a long copy has sent its 200, a refusal could only break the connection.
func TestALargeCopyTestsItsConditionFirst(t *testing.T) {
	f := start(t, func(f *fixture) {
		f.backend.write = func(w object.Write) (object.Staged, error) {
			if w.If != nil {
				t.Error("the copy has begun")
			}
			return f.backend.Backend.Stage(access.Caller{}, w)
		}
	})
	f.put("source", strings.Repeat("x", record.MaxBlobSize+1))
	f.put("taken", "old")
	for _, test := range []struct{ key, condition, code string }{{"taken", "If-None-Match: *", "PreconditionFailed"}, {"absent", "If-Match: *", "NoSuchKey"}} {
		if got := f.do(http.MethodPut, "/files/"+test.key, "", "X-Amz-Copy-Source: files/source", test.condition); got.code != test.code {
			t.Errorf("%s: %d %s", test.condition, got.status, got.body)
		}
	}
}

// The first attempt commits an older source while the retry is copying, so the retry's commit writes nothing.
func TestARetryThatItsFirstAttemptOvertakesGivesThatETag(t *testing.T) {
	first := record.Record{Live: true, Origin: record.Ballot{Window: 1, Counter: 1}, Meta: record.Meta{ETag: "older"}}
	f := start(t, func(f *fixture) {
		var work coord.Work
		f.backend.work = func() coord.Work { return work }
		f.backend.write = f.backend.afterCommit(func(_ record.Ballot, err error) (record.Ballot, error) {
			if _, absent := f.backend.read(object.Read{Bucket: bucket, Key: "k"}); absent == nil {
				work = coord.Work{Origin: first.Origin, Present: first}
			}
			return first.Origin, err
		})
	})
	f.put("source", "newer")
	got := f.do(http.MethodPut, "/files/k", "", "X-Amz-Copy-Source: files/source", "If-None-Match: *",
		"User-Agent: Botocore/1.40", invocationHeader+": call", attemptHeader+": attempt=2")
	if got.status != http.StatusOK || !strings.Contains(got.body, first.Meta.ETag) {
		t.Errorf("%d %s", got.status, got.body)
	}
}
