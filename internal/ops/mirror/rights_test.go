package mirror

import (
	"net/http"
	"path"
	"strings"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
)

func TestARunAfterTheCutoverUndoesNothing(t *testing.T) {
	v := newMove(t, "changed", "deleted", "resaved", "resaved-and-gone", "untouched")
	v.run("5 copied, 0 unchanged, 0 deleted")
	want := map[string]string{"changed": "app", "new": "app", "resaved": "resaved", "resaved-and-gone": "resaved-and-gone"}
	for key, text := range want {
		v.to.save(key, plain(text))
	}
	v.to.save("deleted", nil)
	v.from.save("resaved", plain("straggler"))
	v.from.save("resaved-and-gone", nil)
	want["untouched"] = "untouched"
	for range 2 {
		v.run("0 copied, 1 unchanged, 0 deleted, not changed, not deleted, not new, not resaved, not resaved-and-gone")
		v.expect(want)
	}
	v.run("3 copied, 1 unchanged, 2 deleted", acceptingLoss)
	v.expectEqual()

	delete(v.to.buckets, bucket)
	v.run("0 copied, 0 unchanged, 0 deleted, not ")
	v.to = newBaton()
	v.run("4 copied, 0 unchanged, 0 deleted")
}

func TestANewStateOwnsNothing(t *testing.T) {
	v := newMove(t, "a", "b", "c")
	v.run("3 copied, 0 unchanged, 0 deleted")
	v.state = t.TempDir()
	v.to.save("c", plain("app"))
	v.run("0 copied, 2 unchanged, 0 deleted, not c")
	v.from.save("a", plain("later"))
	v.from.save("b", nil)
	v.to.save("c", nil)
	v.run("0 copied, 0 unchanged, 0 deleted, not a, not b, not c")
}

func TestASaveThatRacesTheMirrorsWriteStays(t *testing.T) {
	v := newMove(t, "replaced", "deleted")
	v.run("2 copied, 0 unchanged, 0 deleted")
	v.from.save("replaced", plain("source"))
	v.from.save("created", plain("source"))
	v.from.save("deleted", nil)
	v.to.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		key := path.Base(r.URL.Path)
		if isWrite(r) {
			v.to.save(key, plain(key)) // the very bytes that the mirror's own copy has
		}
		return serve()
	}
	for range 2 {
		v.run("0 copied, 0 unchanged, 0 deleted, not created, not deleted, not replaced")
		v.expect(map[string]string{"created": "created", "deleted": "deleted", "replaced": "replaced"})
		v.to.meddle = nil
	}
}

func TestTheMirrorKnowsItsWritesThatItCouldNotReadBack(t *testing.T) {
	v := newMove(t, "a")
	var cutOff bool
	breaking := func(r *http.Request, serve func() *http.Response) *http.Response {
		if cutOff {
			return nil
		}
		answer := serve()
		cutOff = isWrite(r)
		if r.Method == http.MethodDelete {
			return nil
		}
		return answer
	}
	for _, next := range []*fakeFile{plain("second"), plain("third"), nil, plain("fourth")} {
		v.to.meddle, cutOff = breaking, false
		v.run("0 copied, 0 unchanged, 0 deleted, not a")
		v.expectEqual()
		v.from.save("a", next)
	}
	// Only the first answer is lost, so the retry fails its condition.
	v.to.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if answer := serve(); !isWrite(r) || answer.StatusCode != http.StatusOK {
			return answer
		}
		return nil
	}
	v.run("1 copied, 0 unchanged, 0 deleted")
}

func TestOutOfBatonTheMirrorOnlyAdds(t *testing.T) {
	v := newMove(t, "lost", "older")
	v.from.baton, v.to.baton = true, false
	v.run("2 copied, 0 unchanged, 0 deleted")
	v.from.save("lost", nil)
	v.from.save("older", plain("gone back"))
	v.from.save("new", plain("new"))
	why := v.run("1 copied, 0 unchanged, 0 deleted, not lost, not older", func(m *Mirror) { m.Bucket = bucket })
	if !strings.Contains(why, "baton backup") {
		t.Errorf("the refusal is %q", why)
	}
	delete(v.from.buckets, bucket)
	v.run("0 copied, 0 unchanged, 0 deleted, not lost, not new, not older")

	v.from.buckets[bucket] = map[string]*fakeFile{}
	v.from.meddle = func(_ *http.Request, serve func() *http.Response) *http.Response {
		answer := serve()
		answer.Header.Set(extension.RestoringHeader, "true")
		return answer
	}
	v.from.save("draft", plain("an old version"))
	v.run("0 copied, 0 unchanged, 0 deleted, not ", acceptingLoss)
	v.expect(map[string]string{"lost": "lost", "new": "new", "older": "older"})
	v.from.save("draft", nil)
	v.from.meddle = nil
	v.run("0 copied, 0 unchanged, 3 deleted", acceptingLoss)
}

func TestKeptFilesEndNoRun(t *testing.T) {
	m := &Mirror{stop: func(cause error) { t.Fatal(cause) }}
	for range 2 * mostFailures {
		m.tally(t.Context(), api.File{Bucket: bucket, Key: "k"}, uncounted, errForeign)
	}
	if named := len(m.result.Failed); named != mostKept {
		t.Errorf("%d are named", named)
	}
}
