package mirror

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

const encryption = "X-Amz-Server-Side-Encryption"

// kind is a sound file, as some store shows it.
type kind struct {
	name string
	file func() *fakeFile
	// quirk changes a request before the store sees it.
	quirk func(*http.Request)
	// keepsETag is set if the copy has the same, and provable if even a damage in every reading is noticed.
	keepsETag, provable bool
}

func renumbering(numbers ...string) func(*http.Request) {
	return func(r *http.Request) { r.URL.RawQuery = strings.NewReplacer(numbers...).Replace(r.URL.RawQuery) }
}

func kinds() []kind {
	text := func() *fakeFile { return plain("some text") }
	two := func() *fakeFile { return inParts(smallestPart, 9) }
	random, ignoring := strings.Repeat("5a", 16), renumbering("partNumber", "ignored")
	ignoringInHead := func(r *http.Request) {
		if r.Method == http.MethodHead {
			ignoring(r)
		}
	}
	return []kind{
		{"plain", text, nil, true, true},
		{"under AES256", func() *fakeFile { return text().with(encryption, "AES256") }, nil, true, true},
		{"under KMS", func() *fakeFile { return text().tagged(random).with(encryption, "aws:kms") }, nil, false, false},
		{"with a preset ETag", func() *fakeFile { return text().tagged(strings.Repeat("0", 32) + "-1") }, nil, false, false},
		{"with an ETag of its own", func() *fakeFile { return text().tagged("0x8DC") }, nil, false, false},
		{"copied from parts", func() *fakeFile { return text().with("X-Amz-Checksum-Crc32", "AAAAAA==-3") }, nil, true, true},
		{"in one part", func() *fakeFile { return inParts(9) }, nil, true, true},
		{"in two parts", two, nil, true, true},
		{"in small parts", func() *fakeFile { return inParts(9, 9, 9) }, nil, false, true},
		{"with an empty last part", func() *fakeFile { return inParts(smallestPart, 0) }, nil, true, false},
		{"with a gap in its numbers", two, renumbering("=2", "=9", "=3", "=2"), true, false},
		{"whose parts only a GET shows", two, ignoringInHead, true, true},
		{"whose parts are not shown", two, ignoring, false, false},
	}
}

// link may change the answer to a download, whose number it is told.
type link func(download int64, answer *http.Response) *http.Response

// forEachKind gives the source one file, each of whose downloads passes through link.
func forEachKind(t *testing.T, link link, check func(*move, kind)) {
	t.Parallel()
	for _, k := range kinds() {
		t.Run(k.name, func(t *testing.T) {
			v := newMove(t)
			v.from.save("k", k.file())
			var downloads atomic.Int64
			v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
				isRead := isDownload(r) && r.URL.RawQuery == ""
				if k.quirk != nil && isOfFile(r) {
					k.quirk(r)
				}
				answer := serve()
				if isRead {
					return link(downloads.Add(1), answer)
				}
				return answer
			}
			check(v, k)
		})
	}
}

func arrives(v *move, k kind) {
	v.run("1 copied, 0 unchanged, 0 deleted")
	v.expectEqual()
	if kept := v.from.buckets[bucket]["k"].etag == v.to.buckets[bucket]["k"].etag; kept != k.keepsETag {
		v.Errorf("the ETag is kept: %t", kept)
	}
}

func flipped(body []byte) []byte {
	body[len(body)-1] ^= 1
	return body
}

func TestEverySoundFileArrivesAndIsKnownAgainWithoutAState(t *testing.T) {
	forEachKind(t, func(_ int64, answer *http.Response) *http.Response { return answer }, func(v *move, k kind) {
		arrives(v, k)
		v.state = v.TempDir()
		v.run("0 copied, 1 unchanged, 0 deleted")
		v.to.save("k", plain(string(flipped(k.file().bytes()))))
		v.run("0 copied, 0 unchanged, 0 deleted, not k")
	})
}

func TestEveryFileArrivesThoughEachDownloadBreaks(t *testing.T) {
	forEachKind(t, func(_ int64, answer *http.Response) *http.Response {
		return edited(answer, func(body []byte) []byte { return body[:(len(body)+1)/2] })
	}, arrives)
}

func TestEveryFileArrivesWithoutALength(t *testing.T) {
	forEachKind(t, func(_ int64, answer *http.Response) *http.Response {
		answer.Header.Del("Content-Length")
		answer.ContentLength = -1
		return answer
	}, arrives)
}

func TestADamagedDownloadIsReadAgain(t *testing.T) {
	forEachKind(t, func(download int64, answer *http.Response) *http.Response {
		switch download {
		case 1:
			return answerOf(http.StatusOK, "a proxy's own page")
		case 2:
			answer.ContentLength = 1
			answer.Header.Set("Content-Length", "1")
			return edited(answer, func(body []byte) []byte { return body[:1] })
		case 3:
			return edited(answer, flipped)
		}
		return answer
	}, arrives)
}

func TestAFileThatNeverMatchesItsETagIsNamedUnlessETagsAreOpaque(t *testing.T) {
	rotten := func(_ int64, answer *http.Response) *http.Response { return edited(answer, flipped) }
	forEachKind(t, rotten, func(v *move, k kind) {
		if k.provable {
			v.run("0 copied, 0 unchanged, 0 deleted, not k")
			v.run("0 copied, 0 unchanged, 0 deleted, not k", acceptingLoss)
			v.expect(nil)
		}
		v.run("1 copied, 0 unchanged, 0 deleted", func(m *Mirror) { m.OpaqueETags = true })
	})
}

func TestAFileThatIsSavedAfterEveryCallIsCopiedAsOneGetFindsIt(t *testing.T) {
	v := newMove(t, "k")
	var saves atomic.Int64
	v.from.meddle = func(_ *http.Request, serve func() *http.Response) *http.Response {
		text := strings.Repeat("x", int(saves.Add(1)))
		defer v.from.save("k", plain(text).with("X-Amz-Meta-Text", text))
		return serve()
	}
	v.run("1 copied, 0 unchanged, 0 deleted")
	v.expect(map[string]string{"k": v.to.buckets[bucket]["k"].header.Get("X-Amz-Meta-Text")})
}

func TestAFileArrivesThoughItsStoreFailsWhenAskedForItsParts(t *testing.T) {
	v := newMove(t)
	v.from.save("hangs-up", inParts(smallestPart, 0))
	v.from.save("fails", inParts(9, 9))
	v.from.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		switch r.URL.RequestURI() {
		case "/files/hangs-up?partNumber=2":
			return nil
		case "/files/fails?partNumber=1":
			return refusal(http.StatusInternalServerError, "InternalError")
		}
		return serve()
	}
	v.run("2 copied, 0 unchanged, 0 deleted")
	v.expectEqual()
}

func TestACopyThatLacksAHeaderIsNamed(t *testing.T) {
	v := newMove(t)
	v.from.save("k", plain("x").with("Expires", "0"))
	v.from.save("chunked", plain("x").with("Content-Encoding", "aws-chunked").with("Cache-Control", ""))
	v.to.meddle = func(r *http.Request, serve func() *http.Response) *http.Response {
		for _, name := range []string{"Expires", "Content-Encoding", "Cache-Control"} {
			r.Header.Del(name)
		}
		return serve()
	}
	v.run("1 copied, 0 unchanged, 0 deleted, not k")
	v.run("0 copied, 1 unchanged, 0 deleted, not k")
}

func TestAFileOfAnySizeIsCutIntoPartsThatS3Takes(t *testing.T) {
	for _, size := range []int64{largestPart + 1, 100 * usualPart, usualPart*mostParts + 1, 5 << 40} {
		for _, own := range [][]int64{nil, {size}, {1, size - 1}} {
			sizes, sum := layout{sizes: own}.toSend(size), int64(0)
			for _, part := range sizes {
				sum += part
			}
			if sum != size || len(sizes) > mostParts || slices.Max(sizes) > largestPart ||
				slices.Min(sizes[:len(sizes)-1]) < smallestPart {
				t.Errorf("%d bytes in %v are sent as %d in %d parts", size, own, sum, len(sizes))
			}
		}
	}
}

func TestMetadataIsComparedAsText(t *testing.T) {
	if !sameText("café", "=?UTF-8?b?Y2Fmw6k=?=") || sameText("cafe", "=?UTF-8?b?Y2Fmw6k=?=") ||
		!sameText("caf\xe9", "=?ISO-8859-1?b?Y2Fm6Q==?=") {
		t.Error("the encoded word is taken for another text than its own")
	}
}
