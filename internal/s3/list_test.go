package s3

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/s3/spec"
)

type listing struct {
	prefix, delimiter, after string
	pageSize                 int32
}

// expected lists sorted keys the slow and obvious way.
func (l listing) expected(keys []string) (entries []string) {
	for _, key := range keys {
		rest, ok := strings.CutPrefix(key, l.prefix)
		if before, _, found := strings.Cut(rest, l.delimiter); found && l.delimiter != "" {
			key = l.prefix + before + l.delimiter
		}
		if ok && key > l.after {
			entries = append(entries, key)
		}
	}
	return slices.Compact(entries)
}

func (f *fixture) unescape(s *string) string {
	plain, err := url.QueryUnescape(aws.ToString(s))
	f.must(err)
	return plain
}

func (f *fixture) entries(l listing, files []types.Object, prefixes []types.CommonPrefix, truncated bool) (page []string) {
	for _, o := range files {
		page = append(page, f.unescape(o.Key))
	}
	for _, p := range prefixes {
		page = append(page, f.unescape(p.Prefix))
	}
	if len(page) > int(l.pageSize) || truncated && len(page) < int(l.pageSize) {
		f.Fatalf("%+v: a page of %d", l, len(page))
	}
	slices.Sort(page)
	return page
}

func (f *fixture) listV1(l listing) (all []string) {
	for marker, more := l.after, true; more; {
		out, err := f.sdk.ListObjects(f.Context(), &sdk.ListObjectsInput{
			Bucket: new(bucket), Prefix: &l.prefix, Delimiter: &l.delimiter, Marker: &marker, MaxKeys: &l.pageSize, EncodingType: types.EncodingTypeUrl,
		})
		f.must(err)
		marker, more = f.unescape(out.NextMarker), *out.IsTruncated
		all = append(all, f.entries(l, out.Contents, out.CommonPrefixes, more)...)
	}
	return all
}

func (f *fixture) listV2(l listing) (all []string) {
	for p := sdk.NewListObjectsV2Paginator(f.sdk, &sdk.ListObjectsV2Input{
		Bucket: new(bucket), Prefix: &l.prefix, Delimiter: &l.delimiter, StartAfter: &l.after, MaxKeys: &l.pageSize, EncodingType: types.EncodingTypeUrl,
	}); p.HasMorePages(); {
		out, err := p.NextPage(f.Context())
		f.must(err)
		all = append(all, f.entries(l, out.Contents, out.CommonPrefixes, *out.IsTruncated)...)
	}
	return all
}

func TestListingsMatchAModel(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	word := func(most int) (s string) {
		letters := []string{"a", "b", "/", "/", "0", "é", " ", "\x01"}
		for range random.IntN(most + 1) {
			s += letters[random.IntN(len(letters))]
		}
		return s
	}
	f := start(t)
	var keys []string
	for range 400 {
		key := word(4) + "a"
		keys = slices.DeleteFunc(keys, func(k string) bool { return k == key })
		if random.IntN(3) == 0 {
			f.do(http.MethodDelete, "/files/"+sigv4.EscapePath(key), "")
		} else {
			f.put(key, "")
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for range 60 {
		l := listing{word(1), word(2), word(3), int32(1 + random.IntN(30))}
		if v1, v2, want := f.listV1(l), f.listV2(l), l.expected(keys); !slices.Equal(v1, want) || !slices.Equal(v2, want) {
			t.Fatalf("%#v:\nV1   %q\nV2   %q\nwant %q", l, v1, v2, want)
		}
	}
}

func TestAnyKeyRoundTripsAndLists(t *testing.T) {
	f := start(t)
	keys := []string{
		"/", "//", "/lead", "trail/", "a//b", ".", "..", "../../etc/passwd", "a/./b", "a", "a/b", "a b+c", "%2F", "100%", "?x=1&y#z",
		`<a href="x">&amp;'`, "\t\r\n", "\x00", "\x1f\x7f", "\uffff", "世界🙂", `back\slash`, "-/ready", strings.Repeat("é", spec.MaxKeyBytes/2),
	}
	for _, key := range keys {
		_, err := f.sdk.PutObject(t.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: &key, Body: strings.NewReader(key)})
		f.must(err)
	}
	for _, key := range keys {
		out, err := f.sdk.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: new(bucket), Key: &key})
		f.must(err)
		if body, err := io.ReadAll(out.Body); err != nil || string(body) != key {
			t.Errorf("%q holds %q, %v", key, body, err)
		}
	}
	slices.Sort(keys)
	if got := f.listV2(listing{pageSize: 5}); !slices.Equal(got, keys) {
		t.Errorf("listed %q", got)
	}
	plain := f.do(http.MethodGet, "/files", "").body
	for _, want := range []string{"&#x1F;\x7f", "&#x9;&#xD;&#xA;", `&#x3C;a href="x"&#x3E;&#x26;amp;'`} {
		if !strings.Contains(plain, "<Key>"+want+"</Key>") {
			t.Errorf("a listing without encoding-type lacks %q", want)
		}
	}
}

// A page reads on past deleted files to learn whether more follow. The next must still start right after its last file.
func TestTheNextPageShowsAFileWrittenInBetween(t *testing.T) {
	f := start(t)
	for _, key := range []string{"a", "b", "c"} {
		f.put(key, "text")
	}
	f.do(http.MethodDelete, "/"+bucket+"/b", "")
	pages := sdk.NewListObjectsV2Paginator(f.sdk, &sdk.ListObjectsV2Input{Bucket: new(bucket), MaxKeys: aws.Int32(1)})
	for _, want := range []string{"a", "b", "c"} {
		page, err := pages.NextPage(t.Context())
		f.must(err)
		if len(page.Contents) != 1 || *page.Contents[0].Key != want {
			t.Fatalf("the page does not hold just %s: %+v", want, page.Contents)
		}
		f.put("b", "again")
	}
}
