package s3

import (
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"baton.example/baton/client/shared/concat"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/cond"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/coord"
)

// pageTokenFormat starts every continuation token. The rest is the name from which the listing goes on.
const pageTokenFormat = "1."

// pageTime is when a page ends though it is not full, so that its client gets on through millions of deleted files.
// Some tools, such as pyarrow and s3fs, take an empty page for an empty folder. They have timed out by then.
const pageTime = 20 * time.Second

func pageToken(from string) string {
	return pageTokenFormat + base64.RawURLEncoding.EncodeToString([]byte(from))
}

func parsePageToken(token string) (string, error) {
	encoded, ok := strings.CutPrefix(token, pageTokenFormat)
	from, err := base64.RawURLEncoding.DecodeString(encoded)
	if token != "" && (!ok || err != nil || len(from) > spec.MaxKeyBytes+1) {
		return "", s3err.InvalidArgument("The continuation token is not one that Baton gave out.")
	}
	return string(from), nil
}

// count returns a parameter that limits a page. It is at most the given default.
func (q *request) count(name string, most int) (int, error) {
	return parseCount(name, q.Query.Get(name), most, most)
}

func parseCount(name, text string, absent, most int) (int, error) {
	if text == "" {
		return absent, nil
	}
	n, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, s3err.InvalidArgument(name + " must be a number from 0 to 2147483647.")
	}
	return min(int(n), most), nil
}

// fileForm writes the files of a listing. encoding/xml would take longer over them than it takes to find them.
type fileForm struct {
	element string
	owner   *owner // if it is shown
	more    string // further XML for each file
	tags    bool
}

func (f fileForm) appendFile(b []byte, key spec.ExactText, r *record.Record) []byte {
	b = key.AppendTo(concat.Append(b, "<", f.element, "><Key>"))
	b = appendXMLTime(concat.Append(b, "</Key><LastModified>"), cond.Modified(r))
	b = append(b, "</LastModified>"...)
	if r.Live {
		b = spec.ExactText(r.Meta.ETag).AppendTo(append(b, "<ETag>&#34;"...))
		b = strconv.AppendInt(concat.Append(b, "&#34;</ETag><Size>"), r.Size, 10)
		b = concat.Append(b, "</Size><StorageClass>", storageClass, "</StorageClass>")
	}
	if sum := checksum.Stored(r.Meta.Headers); sum.Name != "" {
		b = concat.Append(b, "<ChecksumAlgorithm>", strings.ToUpper(sum.Name[len(checksum.Prefix):]),
			"</ChecksumAlgorithm><ChecksumType>", checksum.TypeOf(r.Meta), "</ChecksumType>")
	}
	if f.tags && r.Meta.Tags() != "" {
		b = append(spec.ExactText(r.Meta.Tags()).AppendTo(append(b, "<BatonTags>"...)), "</BatonTags>"...)
	}
	if f.tags {
		b = appendSource(b, r)
	}
	if f.tags && f.element != "Contents" {
		b = appendLock(appendTenure(b, r), r.Meta.Lock())
	}
	if f.owner != nil {
		b = concat.Append(b, "<Owner><ID>", f.owner.ID, "</ID><DisplayName>", f.owner.DisplayName, "</DisplayName></Owner>")
	}
	return concat.Append(b, f.more, "</", f.element, ">")
}

// appendXMLTime writes a time of whole seconds in spec.TimeFormat, by way of the one layout that package time has a fast path for.
func appendXMLTime(b []byte, t time.Time) []byte {
	b = t.AppendFormat(b, time.RFC3339)
	return append(b[:len(b)-1], ".000Z"...)
}

type listedPrefix struct{ Prefix spec.ExactText }

// objectList is what both versions of ListObjects answer.
type objectList struct {
	Name           string
	Prefix         spec.ExactText
	Delimiter      spec.ExactText `xml:",omitempty"`
	MaxKeys        int
	EncodingType   string `xml:",omitempty"`
	IsTruncated    bool
	Files          []byte `xml:",innerxml"`
	CommonPrefixes []listedPrefix
}

func (l *objectList) encode(key string) spec.ExactText {
	if l.EncodingType != "" {
		key = sigv4.EscapePath(key)
	}
	return spec.ExactText(key)
}

// newWalk reads the parameters that all listings share. It returns the walk, and the head of the answer.
func (q *request) newWalk(after, from, limitParam string) (*walk, *objectList, error) {
	w := &walk{prefix: q.Query.Get("prefix"), delimiter: q.Query.Get("delimiter"), from: from}
	for _, text := range []string{w.prefix, w.delimiter, after} {
		if len(text) > spec.MaxKeyBytes || !utf8.ValidString(text) {
			return nil, nil, s3err.InvalidArgument("A prefix, delimiter or marker is at most 1,024 bytes of UTF-8.")
		}
	}
	encoding := q.Query.Get("encoding-type")
	if encoding != "" && encoding != "url" {
		return nil, nil, s3err.InvalidArgument("encoding-type must be url.")
	}
	var err error
	if w.limit, err = q.count(limitParam, spec.MaxPageKeys); err != nil {
		return nil, nil, err
	}
	if from == "" && after != "" {
		w.skip(after)
	}
	l := &objectList{Name: q.Bucket, MaxKeys: w.limit, EncodingType: encoding}
	l.Prefix, l.Delimiter = l.encode(w.prefix), l.encode(w.delimiter)
	return w, l, nil
}

// listObjects lists the keys that are above after, or, if from is given, that are not below from.
func (q *request) listObjects(after, from string, form fileForm) (*objectList, *walk, error) {
	w, l, err := q.newWalk(after, from, "max-keys")
	if err != nil {
		return nil, nil, err
	}
	if w.limit == 0 {
		err = q.Backend.HeadBucket(q.caller, q.Bucket)
	} else {
		err = q.fillPage(w)
	}
	if err != nil {
		return nil, nil, err
	}
	l.IsTruncated, form.tags = w.truncated, q.wantsTags()
	l.Files = make([]byte, 0, 256*len(w.files))
	for _, f := range w.files {
		l.Files = form.appendFile(l.Files, l.encode(f.Name), &f.Record)
	}
	for _, p := range w.prefixes {
		l.CommonPrefixes = append(l.CommonPrefixes, listedPrefix{l.encode(p)})
	}
	return l, w, nil
}

// fillPage ends an empty page early only if it has a token. Clients of the first ListObjects go on from its last key.
func (q *request) fillPage(w *walk) error {
	for {
		s := w.selection()
		s.Within, s.Abandoned = pageTime, func() bool { return q.R.Context().Err() != nil }
		page, err := q.Backend.List(q.caller, q.Bucket, s)
		if err != nil {
			return err
		}
		w.collect(page.Files)
		w.endEarly(&page)
		if page.Last || w.count() > 0 || q.Query.Has("list-type") {
			return nil
		}
	}
}

func (q *request) listObjectsV1() error {
	marker := q.Query.Get("marker")
	l, w, err := q.listObjects(marker, "", fileForm{element: "Contents", owner: soleOwner()})
	if err != nil {
		return err
	}
	result := struct {
		XMLName    xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
		Marker     spec.ExactText
		NextMarker spec.ExactText `xml:",omitempty"`
		objectList
	}{Marker: l.encode(marker), objectList: *l}
	if w.truncated {
		result.NextMarker = l.encode(w.last)
	}
	return q.respondXML(http.StatusOK, result)
}

func (q *request) listObjectsV2() error {
	if q.Query.Get("list-type") != "2" {
		return s3err.InvalidArgument("list-type must be 2.")
	}
	token, after := q.Query.Get("continuation-token"), q.Query.Get("start-after")
	from, err := parsePageToken(token)
	if err != nil {
		return err
	}
	form := fileForm{element: "Contents"}
	if strings.EqualFold(q.Query.Get("fetch-owner"), "true") {
		form.owner = soleOwner()
	}
	l, w, err := q.listObjects(after, from, form)
	if err != nil {
		return err
	}
	result := struct {
		XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
		KeyCount              int
		StartAfter            spec.ExactText `xml:",omitempty"`
		ContinuationToken     *string
		NextContinuationToken string `xml:",omitempty"`
		objectList
	}{KeyCount: w.count(), StartAfter: l.encode(after), objectList: *l}
	if q.Query.Has("continuation-token") {
		result.ContinuationToken = &token
	}
	if w.truncated {
		result.NextContinuationToken = pageToken(w.from)
	}
	return q.respondXML(http.StatusOK, result)
}

// walk collects one page of a listing, rolling keys up into common prefixes. Its prefix and delimiter are UTF-8.
type walk struct {
	prefix, delimiter string
	limit             int
	from              string // the least key that is not yet covered

	files     []*coord.Listed
	prefixes  []string
	last      string // the last file or common prefix collected
	truncated bool
}

func (w *walk) count() int { return len(w.files) + len(w.prefixes) }

// commonPrefix returns the common prefix that a key rolls up into, or "".
func (w *walk) commonPrefix(key string) string { return record.Folder(key, w.prefix, w.delimiter) }

// skip moves past a key, and past every other key that shares its common prefix.
func (w *walk) skip(key string) {
	w.from = key + "\x00"
	if p := w.commonPrefix(key); p != "" {
		w.from = record.PastFolder(p)
	}
}

// selection asks for one entry more than the limit, so a full page that is truncated has more to come.
func (w *walk) selection() coord.Selection {
	return coord.Selection{Prefix: w.prefix, Delimiter: w.delimiter, From: max(w.from, w.prefix), Limit: w.limit + 1}
}

// collect takes the files of the selection. The next page begins right after this one's last entry,
// since a file that is deleted now may be written again by then.
func (w *walk) collect(files []coord.Listed) {
	w.truncated = len(files) > w.limit
	for i := range min(len(files), w.limit) {
		f := &files[i]
		w.last = w.commonPrefix(f.Name)
		if w.last != "" {
			w.prefixes = append(w.prefixes, w.last)
		} else {
			w.last, w.files = f.Name, append(w.files, f)
		}
	}
	if w.last != "" {
		w.skip(w.last)
	}
}

// endEarly follows collect. After a page that has run out of time, the next goes on from where that has stopped.
func (w *walk) endEarly(page *coord.Page) {
	if !w.truncated && !page.Last {
		w.truncated, w.from = true, page.Next
	}
}
