package s3

import (
	"errors"
	"net/http"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/object"
)

// Both copies have read the file when a plain save replaces it. Either would have changed the ETag that the other asks for.
func TestTwoCopiesOntoItselfOnOneETagDoNotBothSucceed(t *testing.T) {
	const etag = "0123456789abcdef0123456789abcdef-1"
	var meanwhile []func()
	f := start(t, func(f *fixture) {
		read := f.backend.read
		f.backend.read = func(r object.Read) (*object.File, error) {
			file, err := read(r)
			if err == nil && file.Size == int64(len("in parts")) {
				file.Manifest, file.Meta.ETag = new(record.Manifest), etag
			}
			return file, err
		}
		f.backend.write = func(w object.Write) (object.Staged, error) {
			if len(meanwhile) > 0 {
				next := meanwhile[0]
				meanwhile = meanwhile[1:]
				next()
			}
			staged, err := f.backend.Backend.Stage(access.Caller{}, w)
			return s3test.Staged(func(meta record.Meta) (record.Ballot, error) {
				ballot, err := staged.Commit(meta)
				if w.Passed != nil && errors.Is(err, w.Passed) { // as in object.Content.Commit, it goes beneath the save
					return record.Ballot{}, nil
				}
				return ballot, err
			}), err
		}
	})
	f.put("k", "in parts")
	statuses := map[int]int{}
	copyIt := func() {
		got := f.do(http.MethodPut, "/files/k", "", "X-Amz-Copy-Source: files/k", directiveHeader+": REPLACE", "X-Amz-Copy-Source-If-Match: "+etag)
		statuses[got.status]++
	}
	meanwhile = []func(){copyIt, func() { f.put("k", "later") }}
	copyIt()
	f.holds("k", "later")
	if statuses[http.StatusOK]+statuses[http.StatusPreconditionFailed] != 2 {
		t.Fatalf("the copies got %v", statuses)
	}
	var broken error
	if statuses[http.StatusOK] == 2 {
		broken = errors.New("both copies got 200")
	}
	known.Bug(t, broken)
}
