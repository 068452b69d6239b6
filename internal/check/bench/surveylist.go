package bench

import (
	"encoding/xml"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"time"
)

// page is a page of a listing of files or of buckets.
type page struct {
	IsTruncated bool
	Contents    []struct {
		Key, ETag string
		Size      int64
	}
	CommonPrefixes []struct{ Prefix string }
	Buckets        []struct{ Name string } `xml:"Buckets>Bucket"`

	NextContinuationToken, ContinuationToken string
}

var errEnough = errors.New("no more pages are wanted")

// pages lists a bucket, or with none the buckets, one page after another. It returns the time spent waiting for the store.
func (v *surveyor) pages(c *caller, bucket string, query url.Values, check func(*page) error) (took time.Duration, err error) {
	for token := ""; ; {
		r := request{method: http.MethodGet, bucket: bucket, query: url.Values{}}
		maps.Copy(r.query, query)
		if bucket != "" {
			r.query.Set("list-type", "2")
		}
		if token != "" {
			r.query.Set("continuation-token", token)
		}
		var text []byte
		began := time.Now()
		if err := c.exchange(r, func(a answer) (err error) { text, err = a.read(); return err }); err != nil {
			return 0, err
		}
		took += time.Since(began)
		var p page
		if err := xml.Unmarshal(text, &p); err != nil {
			return 0, err
		}
		if err := check(&p); err != nil {
			return took, err
		}
		token = p.NextContinuationToken
		if bucket == "" {
			token = p.ContinuationToken
		}
		if token == "" {
			return took, nil
		}
	}
}

// listFiles checks that a listing with the prefix shows the files from first to end, and no other.
func (v *surveyor) listFiles(c *caller, prefix string, first, end int, onePage bool) (time.Duration, error) {
	took, err := v.pages(c, v.bucket, url.Values{"prefix": {prefix}}, func(p *page) error {
		for _, f := range p.Contents {
			if first == end || f.Key != fileName(first) {
				return wrong("a listing shows %s where file %d belongs", f.Key, first)
			}
			if err := v.describes(f.Key, fileValue(first), f.ETag, f.Size); err != nil {
				return err
			}
			first++
		}
		if onePage && len(p.Contents) > 0 {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return took, nil
	}
	if err == nil && first != end {
		err = wrong("a listing ends before %s", fileName(first))
	}
	return took, err
}

func (v *surveyor) listAll() error {
	took, err := v.listFiles(v.caller(), "", 0, v.Files, false)
	if err == nil {
		v.report(Timing{"List the bucket, a page at a time", float64(v.Files) / took.Seconds(), "files a second"})
	}
	return err
}

func (v *surveyor) listFolders() error {
	seen := 0
	took, err := v.pages(v.caller(), v.bucket, url.Values{"delimiter": {"/"}}, func(p *page) error {
		for _, folder := range p.CommonPrefixes {
			if folder.Prefix != folderName(seen) {
				return wrong("a listing shows %s where folder %d belongs", folder.Prefix, seen)
			}
			seen++
		}
		if len(p.Contents) > 0 {
			return wrong("a listing of folders shows the file %s", p.Contents[0].Key)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if seen != v.Files/filesPerFolder {
		return wrong("a listing shows %d folders", seen)
	}
	v.report(Timing{"List its folders, with a delimiter", float64(seen) / took.Seconds(), "folders a second"})
	return nil
}

// listPastDeleted times the first page, and then checks that the deletes took exactly their files.
func (v *surveyor) listPastDeleted() error {
	c := v.caller()
	took, err := v.listFiles(c, "", v.deleted, v.Files, true)
	if err != nil {
		return err
	}
	v.report(Timing{"List past the deleted files", float64(v.deleted) / took.Seconds(), "deleted files a second"})
	_, err = v.listFiles(c, "", v.deleted, v.Files, false)
	return err
}
