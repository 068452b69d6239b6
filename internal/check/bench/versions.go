package bench

import (
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"baton.example/baton/internal/check/history"
)

// pRemoval is the share of writes that go on to remove an older version of their key.
const pRemoval = 0.05

// fate is what must be true of an acknowledged version in the end.
type fate uint8

const (
	kept fate = iota
	maybeRemoved
	removed
)

type versionOf struct {
	key history.Key
	id  string
}

// versionLedger is safe for concurrent use.
type versionLedger struct {
	fates, listed sync.Map // by versionOf
	last          sync.Map // from a history.Key to the id of the version that was acknowledged last
}

func (b *Bench) checksVersions() bool { return b.workload.Versioning && b.workload.KeepVersions == 0 }

func (c *caller) enableVersioning(bucket string) error {
	err := c.configure(bucket, "versioning",
		"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	if err != nil || c.workload.KeepVersions == 0 {
		return err
	}
	return c.configure(bucket, "lifecycle", fmt.Sprintf("<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+
		"<NoncurrentVersionExpiration><NewerNoncurrentVersions>%d</NewerNoncurrentVersions></NoncurrentVersionExpiration>"+
		"</Rule></LifecycleConfiguration>", c.workload.KeepVersions))
}

func (c *caller) configure(bucket, setting, document string) error {
	r := request{method: http.MethodPut, bucket: bucket, query: url.Values{setting: {""}}, size: int64(len(document))}
	r.body = func() io.ReadCloser { return io.NopCloser(strings.NewReader(document)) }
	return c.exchange(r, func(answer) error { return nil })
}

// wroteVersion notes an acknowledged write. Ids sort in the order of their writes, so no current version is removed.
func (c *caller) wroteVersion(a *attempt, k history.Key, id string) {
	c.versions.fates.Store(versionOf{k, id}, kept)
	last, _ := c.versions.last.Swap(k, id)
	older, _ := last.(string)
	if older == "" || older >= id || rand.Float64() >= pRemoval {
		return
	}
	c.versions.fates.Store(versionOf{k, older}, maybeRemoved)
	r := request{method: http.MethodDelete, bucket: k.Bucket, name: k.Name, query: url.Values{"versionId": {older}}}
	if response, err := a.send(r); err == nil {
		_ = response.body.Close() // the status was the acknowledgement
		c.versions.fates.Store(versionOf{k, older}, removed)
	}
}

func (c *caller) listVersions(bucket string) error {
	query := url.Values{"versions": {""}, "prefix": {c.prefix}}
	for {
		var page struct {
			IsTruncated   bool
			NextKeyMarker string
			NextID        string `xml:"NextVersionIdMarker"`
			Entries       []struct {
				Key string
				ID  string `xml:"VersionId"`
			} `xml:",any"`
		}
		err := c.exchange(request{method: http.MethodGet, bucket: bucket, query: query}, func(a answer) error {
			return xml.NewDecoder(a.body).Decode(&page)
		})
		for _, e := range page.Entries {
			c.versions.listed.Store(versionOf{history.Key{Bucket: bucket, Name: e.Key}, e.ID}, true)
		}
		if err != nil || !page.IsTruncated {
			return err
		}
		query.Set("key-marker", page.NextKeyMarker)
		query.Set("version-id-marker", page.NextID)
	}
}

// check adds a violation for each acknowledged write that is no version, and each removed version that is listed.
func (l *versionLedger) check(report *history.Report) {
	for v, f := range l.fates.Range {
		_, listed := l.listed.Load(v)
		if f == maybeRemoved || listed == (f == kept) {
			continue
		}
		why := "it was acknowledged, and is not listed"
		if listed {
			why = "it was removed, and is listed"
		}
		report.Add(&history.Violation{Fault: history.WrongVersions, Key: fmt.Sprint(v), Why: why})
	}
}
