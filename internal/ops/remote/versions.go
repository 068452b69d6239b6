package remote

import (
	"context"
	"encoding/xml"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/spec"
)

// Version is a file or a delete marker in a listing of versions.
type Version struct {
	XMLName      xml.Name
	Key          string
	ID           string `xml:"VersionId"`
	LastModified time.Time
	ETag         string // without quotes
	Size         int64
	IsLatest     bool

	ChecksumAlgorithm, ChecksumType string

	BatonTags string
	// BatonSource names the version and its tags for Write.IfVersion, also if its ID is null.
	BatonSource string
	// BatonWritten is its date in Unix nanoseconds. BatonChanged is later if it has been retagged, or made current again.
	BatonWritten, BatonChanged int64
	BatonTenure                Tenure
	BatonLock                  record.Lock
}

// Tenure is a record.Tenure. Cut is only in a key's current version: when the key last lost a version, or got its first.
type Tenure struct {
	Until int64 `xml:"until,attr"`
	Away  int64 `xml:"away,attr"`
	Back  int64 `xml:"back,attr"`
	Born  int64 `xml:"born,attr"`
	Cut   int64 `xml:"cut,attr"`
}

const (
	versionParam  = "versionId"
	versionHeader = "X-Amz-Version-Id"
)

// NullVersion is the id of a file that was saved while versioning was not enabled. The next such save replaces it.
const NullVersion = "null"

// ofVersion returns the query that names a version, or the current one if id is empty.
func ofVersion(id string) url.Values {
	if id == "" {
		return url.Values{}
	}
	return url.Values{versionParam: {id}}
}

// Look is zero for a delete marker.
func (v *Version) Look() (none Look) {
	if !v.IsFile() {
		return none
	}
	return Look{ETag: v.ETag, Size: v.Size, Modified: v.LastModified.Unix(), Tags: v.BatonTags}.ofFile()
}

// IsFile is false for a delete marker, and for the zero Version.
func (v *Version) IsFile() bool { return v.XMLName.Local == "Version" }

type versionPage struct {
	XMLName      xml.Name `xml:"ListVersionsResult"`
	IsTruncated  *bool
	EncodingType string
	NextKey      string `xml:"NextKeyMarker"`
	NextVersion  string `xml:"NextVersionIdMarker"`
	// Entries keeps files and markers in their order. It has the page's other elements too.
	Entries []Version `xml:",any"`
}

// mayBeEncoded reports whether the page does not say that its keys are encoded, and has one for which that matters.
func (p *versionPage) mayBeEncoded() bool {
	matters := func(v Version) bool { return strings.ContainsAny(v.Key, "%+") }
	return p.EncodingType != "url" && slices.ContainsFunc(p.Entries, matters)
}

func (p *versionPage) decoded(key string) (string, error) {
	if p.EncodingType != "url" {
		return key, nil
	}
	return url.QueryUnescape(key)
}

func (p *versionPage) check() (err error) {
	for i := 0; i < len(p.Entries) && err == nil; i++ {
		v := &p.Entries[i]
		v.ETag = strings.Trim(v.ETag, `"`)
		v.Key, err = p.decoded(v.Key)
	}
	if err == nil {
		p.NextKey, err = p.decoded(p.NextKey)
	}
	if err == nil && (p.IsTruncated == nil || *p.IsTruncated && p.NextKey == "") {
		return errors.New("a listing of versions does not say whether it has ended, or where it goes on")
	}
	return err
}

// Versions yields those of a listing's keys, in order of key and then newest first. An error is the last item.
func (s *Store) Versions(ctx context.Context, l Listing) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		query := url.Values{"versions": {""}, "prefix": {l.Prefix}, "key-marker": {l.After}, "encoding-type": {"url"}}
		for {
			c := Call{Method: http.MethodGet, Bucket: l.Bucket, Query: query, Header: wantingTags()}
			page, _, err := fetch[versionPage](ctx, s, c)
			if err != nil {
				yield(Version{}, err)
				return
			}
			if query.Has("encoding-type") && page.mayBeEncoded() {
				query.Del("encoding-type")
				continue
			}
			for _, v := range page.Entries {
				if v.ID != "" && !yield(v, nil) {
					return
				}
			}
			if !*page.IsTruncated {
				return
			}
			if page.NextKey == query.Get("key-marker") && page.NextVersion == query.Get("version-id-marker") {
				yield(Version{}, errors.New("the store gives the same marker for the next page"))
				return
			}
			query.Set("key-marker", page.NextKey)
			query.Set("version-id-marker", page.NextVersion)
		}
	}
}

// Current returns a key's current version, or the zero Version.
func (s *Store) Current(ctx context.Context, bucket, key string) (none Version, _ error) {
	for v, err := range s.Versions(ctx, Listing{Bucket: bucket, Prefix: key}) {
		if err != nil || v.Key != key {
			return none, err
		}
		if v.IsLatest {
			return v, nil
		}
	}
	return none, nil
}

type versioning struct {
	XMLName xml.Name `xml:"VersioningConfiguration"`
	Status  record.Versioning
}

func (*versioning) check() error { return nil }

// Versioning returns a bucket's mode.
func (s *Store) Versioning(ctx context.Context, bucket string) (record.Versioning, error) {
	c := Call{Method: http.MethodGet, Bucket: bucket, Query: url.Values{"versioning": {""}}}
	answer, _, err := fetch[versioning](ctx, s, c)
	if err != nil {
		return record.Unversioned, err
	}
	return answer.Status, nil
}

// VersioningOfAny is Versioning for any store. hidden is set if the key may not ask.
func (s *Store) VersioningOfAny(ctx context.Context, bucket string) (_ record.Versioning, hidden bool, _ error) {
	mode, hidden, err := settingOf[versioning](ctx, s, bucket, "versioning")
	return mode.Status, hidden, err
}

// HasObjectLock reports whether any store shows that a bucket's files can be locked.
func (s *Store) HasObjectLock(ctx context.Context, bucket string) (bool, error) {
	type objectLock struct{ ObjectLockEnabled string }
	lock, _, err := settingOf[objectLock](ctx, s, bucket, "object-lock")
	return lock.ObjectLockEnabled == "Enabled", err
}

// settingOf returns the zero setting for a store that lacks it, which refuses the call or takes it for another.
func settingOf[Setting any](ctx context.Context, s *Store, bucket, param string) (setting Setting, hidden bool, _ error) {
	c := Call{Method: http.MethodGet, Bucket: bucket, Query: url.Values{param: {""}}}
	err := s.retry(ctx, c, func(answer *http.Response) error {
		defer answer.Body.Close()
		text, err := io.ReadAll(io.LimitReader(answer.Body, largestDocument))
		var found Setting
		if err == nil && xml.Unmarshal(text, &found) == nil {
			setting = found
		}
		return err
	})
	if IsDeclined(err) {
		return setting, StatusOf(err) == http.StatusForbidden, nil
	}
	return setting, false, err
}

// CheckKeepsOlder fails if a write with extension.KeepOlder could destroy an older version all the same.
func (s *Store) CheckKeepsOlder(ctx context.Context, bucket string) error {
	if mode, err := s.Versioning(ctx, bucket); err != nil || mode != record.Suspended {
		return err
	}
	if state, err := s.RestoreState(ctx, bucket); err != nil || state.Guards {
		return err
	}
	return ErrNoGuards
}

// EnableVersioning does nothing to a bucket that has it.
func (s *Store) EnableVersioning(ctx context.Context, bucket string) error {
	body := strings.NewReader("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	_, err := s.Ask(ctx, Call{http.MethodPut, bucket, "", url.Values{"versioning": {""}}, nil, body})
	return err
}

// EnableLocks does nothing to a bucket that has object lock, whose default must stay.
func (s *Store) EnableLocks(ctx context.Context, bucket string) error {
	if has, err := s.HasObjectLock(ctx, bucket); has || err != nil {
		return err
	}
	body := strings.NewReader("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
	_, err := s.Ask(ctx, Call{http.MethodPut, bucket, "", url.Values{"object-lock": {""}}, nil, body})
	return err
}

// IsOfLock reports whether the header of this canonical name is part of a version's lock.
func IsOfLock(name string) bool { return strings.HasPrefix(name, "X-Amz-Object-Lock-") }

// AddLock has a write bring a lock.
func AddLock(to http.Header, l record.Lock) {
	if l.Mode != 0 {
		to.Set(spec.LockModeHeader, l.Mode.String())
		to.Set(spec.LockDateHeader, l.Date())
	}
	if l.Hold != 0 {
		to.Set(spec.LegalHoldHeader, l.Hold.String())
	}
}

// StoredWith returns the headers that a version was written with.
func (s *Store) StoredWith(ctx context.Context, bucket string, v *Version) (http.Header, error) {
	query := url.Values{"versionId": {v.ID}}
	all, err := s.Ask(ctx,
		Call{Method: http.MethodHead, Bucket: bucket, Key: v.Key, Query: query, Header: wantingTags()})
	return File{Header: all}.Headers(IsStored), err
}

type copied struct{ ETag string }

func (c *copied) check() error {
	if c.ETag == "" {
		return errors.New("the answer to a copy has no ETag")
	}
	return nil
}

// partCopiers is how many parts of one version are copied at once.
const partCopiers = 4

// CopyVersion writes a version's bytes as a new file in the same bucket. A file that was sent in parts is copied in
// the same parts, which gives it the same ETag. Only such a file can be too large for one copy.
func (s *Store) CopyVersion(ctx context.Context, w Write, v *Version) error {
	source := sigv4.EscapePath(w.Bucket+"/"+v.Key) + "?" + ofVersion(v.ID).Encode()
	if !strings.Contains(v.ETag, "-") {
		header := w.committing(http.Header{"X-Amz-Copy-Source": {source}, "X-Amz-Copy-Source-If-Match": {v.ETag}})
		_, _, err := fetch[copied](ctx, s, Call{http.MethodPut, w.Bucket, w.Key, w.Query, header, nil})
		return err
	}
	sizes, err := s.PartSizes(ctx, Read{Bucket: w.Bucket, Key: v.Key, Version: v.ID}, v.ETag)
	if err != nil {
		return err
	}
	if w.Header, err = s.StoredWith(ctx, w.Bucket, v); err != nil {
		return err
	}
	if v.ChecksumAlgorithm != "" {
		w.Header.Set("X-Amz-Checksum-Algorithm", v.ChecksumAlgorithm)
		w.Header.Set("X-Amz-Checksum-Type", v.ChecksumType)
	}
	u, err := s.Begin(ctx, w)
	if err != nil {
		return err
	}
	if err = u.copyParts(ctx, source, sizes); err == nil && u.ETag() != v.ETag {
		err = ErrChanged
	}
	if err == nil {
		_, err = u.Complete(ctx)
	}
	if err != nil {
		u.Abort(ctx)
	}
	return err
}

func (u *Upload) copyParts(ctx context.Context, source string, sizes []int64) error {
	u.parts = make([]sentPart, len(sizes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partCopiers)
	var from int64
	for i, size := range sizes {
		query := url.Values{"uploadId": {u.id}, "partNumber": {strconv.Itoa(i + 1)}}
		header := http.Header{"X-Amz-Copy-Source": {source}, "X-Amz-Copy-Source-Range": {byteRange(from, size)}}
		from += size
		group.Go(func() error {
			if size == 0 { // no range is empty
				sent, err := u.store.Ask(ctx, u.call(http.MethodPut, query, nil, strings.NewReader("")))
				u.parts[i] = sentPart{i + 1, sent.Get("Etag")}
				return err
			}
			answer, _, err := fetch[copied](ctx, u.store, u.call(http.MethodPut, query, header, nil))
			if err == nil {
				u.parts[i] = sentPart{i + 1, answer.ETag}
			}
			return err
		})
	}
	return group.Wait()
}
