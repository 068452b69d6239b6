package mirror

import (
	"bytes"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
)

func replacing(old, with string) func([]byte) []byte {
	return func(body []byte) []byte { return bytes.ReplaceAll(body, []byte(old), []byte(with)) }
}

func (s *fake) editListings(edit func([]byte) []byte) {
	s.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if isListing(r) {
			return edited(serve(), edit)
		}
		return serve()
	}
}

func TestListingsMayHaveAnyOrderAndRepeatKeys(t *testing.T) {
	v := newMove(t, "a", "b", "c", "d", "e")
	jumbled := func(keys []string) []string {
		slices.Reverse(keys)
		return append(keys, keys...)
	}
	v.from.shown, v.to.shown = jumbled, jumbled
	v.run("5 copied, 0 unchanged, 0 deleted")
	v.from.save("b", nil)
	v.from.save("d", plain("later"))
	v.run("1 copied, 3 unchanged, 1 deleted")
	v.expectEqual()
}

func TestAListingThatIsCutShortFailsTheRunAndDeletesNothing(t *testing.T) {
	v := newMove(t, "a", "b", "c", "d")
	v.run("4 copied, 0 unchanged, 0 deleted")
	v.from.save("d", nil)
	v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if r.URL.Query().Has("continuation-token") {
			return answerOf(http.StatusOK, "")
		}
		return serve()
	}
	v.run("0 copied, 2 unchanged, 0 deleted, not ")
	// This one says that it has ended, and only the file that it leaves out shows otherwise.
	v.from.editListings(replacing("<IsTruncated>true", "<IsTruncated>false"))
	v.run("0 copied, 2 unchanged, 0 deleted, not c", func(m *Mirror) { m.Delete = false })
	v.run("0 copied, 2 unchanged, 1 deleted, not c")
	v.expectEqual()
}

func TestKeysArriveFromAStoreThatDoesNotSayThatItEncodesThem(t *testing.T) {
	v := newMove(t, "a b", "c+d", "café", "100%25", "x/y")
	v.from.editListings(replacing("<EncodingType>url</EncodingType>", ""))
	v.run("5 copied, 0 unchanged, 0 deleted")
	v.expectEqual()
}

func TestAListedKeyWithNoFileFailsTheRunUnlessItHasJustBeenDeleted(t *testing.T) {
	v := newMove(t, "deleted", "x/y")
	v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if !isListing(r) {
			return serve()
		}
		defer v.from.save("deleted", nil)
		return edited(serve(), replacing("%2F", "%252F"))
	}
	v.run("0 copied, 0 unchanged, 0 deleted, not x%2Fy")
}

func TestADestinationThatHidesACopyFailsTheNextRun(t *testing.T) {
	v := newMove(t, "a", "a/b")
	v.run("2 copied, 0 unchanged, 0 deleted")
	v.to.shown = func(keys []string) []string { return keys[:1] }
	v.run("0 copied, 1 unchanged, 0 deleted, not a/b")
}

func TestOneBucketNeedsNoRightToListBuckets(t *testing.T) {
	v := newMove(t, "a")
	v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if r.URL.Path == "/" {
			return refusal(http.StatusForbidden, "AccessDenied")
		}
		return serve()
	}
	v.to.meddle = v.from.meddle
	v.run("1 copied, 0 unchanged, 0 deleted", func(m *Mirror) { m.Bucket = bucket })
	v.run("0 copied, 0 unchanged, 0 deleted, not misspelt/", func(m *Mirror) { m.Bucket = "misspelt" })
	if len(v.to.buckets) != 1 {
		t.Error("a bucket that the source lacks has been created")
	}
}

func TestARunWithNoChangeOnlyListsOnceTheFilesAreRipe(t *testing.T) {
	v := newMove(t, "a")
	v.from.save("fresh", plain("x").with("Date", savedAt().Format(http.TimeFormat)))
	v.run("2 copied, 0 unchanged, 0 deleted")
	v.from.save("fresh", plain("x").with("X-Amz-Meta-Saved", "again in its second"))
	v.run("1 copied, 1 unchanged, 0 deleted")
	var calls atomic.Int64
	v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if isOfFile(r) {
			calls.Add(1)
		}
		return serve()
	}
	v.to.meddle = v.from.meddle
	v.run("0 copied, 2 unchanged, 0 deleted", func(m *Mirror) { m.Delete = false })
	if calls.Load() != 0 {
		t.Errorf("%d calls were about single files", calls.Load())
	}
	v.run("0 copied, 2 unchanged, 0 deleted")
	if calls.Load() != 3 {
		t.Errorf("%d calls were about single files, want one for the right to read tags, and one for each file's", calls.Load())
	}
}

func TestABucketGoesOnlyOnceItsOwnSourceHasDeletedIt(t *testing.T) {
	v := newMove(t, "a")
	v.run("1 copied, 0 unchanged, 0 deleted")
	first := v.from
	v.from = &fake{}
	v.run("0 copied, 0 unchanged, 0 deleted")

	v.from = first
	v.from.meddle = func(_ *http.Request, serve func() *http.Response) *http.Response {
		return edited(serve(), replacing("<Bucket><Name>files</Name></Bucket>", ""))
	}
	v.run("0 copied, 1 unchanged, 0 deleted")
	v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		if isListing(r) {
			delete(v.from.buckets, bucket)
		}
		return serve()
	}
	v.run("0 copied, 0 unchanged, 0 deleted")
	v.run("0 copied, 0 unchanged, 1 deleted")
	if len(v.to.buckets) != 0 {
		t.Error("the bucket has stayed")
	}
}
