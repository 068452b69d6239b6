package s3

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/expiry"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// OpenTofu adds this size to an and block. In S3 it spares empty files, so to ignore it would expire too many.
func TestALifecycleRuleForFilesOfOverZeroBytesIsRefused(t *testing.T) {
	got := start(t).do(http.MethodPut, "/files?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status>"+
		"<Filter><And><ObjectSizeGreaterThan>0</ObjectSizeGreaterThan><Prefix>tmp/</Prefix></And></Filter>"+
		"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
	if got.status != http.StatusNotImplemented || !strings.Contains(got.body, "ObjectSizeGreaterThan") {
		t.Errorf("got %d %s", got.status, got.body)
	}
}

func TestLifecycleRulesReadBackAsTheyWerePut(t *testing.T) {
	const (
		old    = "<NoncurrentVersionExpiration><NoncurrentDays>30</NoncurrentDays><NewerNoncurrentVersions>10</NewerNoncurrentVersions></NoncurrentVersionExpiration>"
		abort  = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>7</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
		marker = "<Expiration><ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker></Expiration>"
	)
	filters := []string{"<Prefix>a/</Prefix>", "<Filter></Filter>", "<Filter><Prefix></Prefix></Filter>",
		"<Filter><And><Prefix>" + strings.Repeat("folder/", 50) + "</Prefix></And></Filter>"}
	actions := []string{marker, marker + old, "<Expiration></Expiration>" + abort, old, "<Expiration><Days>3</Days></Expiration>" + old + abort}
	var rules strings.Builder
	for i := range expiry.MaxRules {
		fmt.Fprintf(&rules, "<Rule><ID>%0200d</ID>%s<Status>Enabled</Status>%s</Rule>", i, filters[i%len(filters)], actions[i%len(actions)])
	}
	f := start(t)
	for _, size := range []string{"all_storage_classes_128K", "varies_by_storage_class"} {
		put := f.do(http.MethodPut, "/files?lifecycle", "<LifecycleConfiguration>"+rules.String()+"</LifecycleConfiguration>",
			expiry.TransitionSizeHeader+": "+size)
		got := f.do(http.MethodGet, "/files?lifecycle", "")
		if !strings.Contains(got.body, rules.String()) || got.header.Get(expiry.TransitionSizeHeader) != size {
			t.Errorf("put: %d %s, read back with %q: %.2000s", put.status, put.body, got.header.Get(expiry.TransitionSizeHeader), got.body)
		}
	}
}

// begunUploads has an upload of one date, with no parts.
type begunUploads struct {
	Multipart
	id record.UploadID
}

func (b begunUploads) CreateUpload(access.Caller, string, string, []record.Header, *coord.Reservation) (record.UploadID, error) {
	return b.id, nil
}

func (begunUploads) Parts(access.Caller, string, record.Upload, uint16, int) ([]upload.Part, []record.Header, error) {
	return nil, nil, nil
}

func TestAnAnswerNamesTheMidnightAtWhichARuleActs(t *testing.T) {
	date := time.Date(2014, 1, 15, 10, 30, 0, 0, time.UTC).UnixNano()
	var uploads begunUploads
	binary.BigEndian.PutUint64(uploads.id[:], uint64(date))
	f := start(t, func(f *fixture) {
		f.multipart = uploads
		f.backend.read = func(object.Read) (*object.File, error) {
			return fileOf(record.Record{Live: true, Meta: record.Meta{Modified: date}}, nil), nil
		}
	})
	f.must(f.backend.SetLifecycle(access.Caller{}, bucket, []config.LifecycleRule{
		{ID: "late", Days: 9, AbortDays: 9}, {ID: "off", Days: 1, AbortDays: 1, Disabled: true},
		{ID: "other", Days: 1, AbortDays: 1, Prefix: "other/"}, {ID: "first", Days: 3, AbortDays: 3},
	}))
	const due = "Sun, 19 Jan 2014 00:00:00 GMT"
	if got := f.do(http.MethodHead, "/files/k", "").header.Get(expirationHeader); got != `expiry-date="`+due+`", rule-id="first"` {
		t.Errorf("the file has %s", got)
	}
	for _, got := range []reply{f.do(http.MethodPost, "/files/k?uploads", ""), f.do(http.MethodGet, "/files/k?uploadId="+uploadIDText(uploads.id), "")} {
		if got.header.Get("X-Amz-Abort-Date") != due || got.header.Get("X-Amz-Abort-Rule-Id") != "first" {
			t.Errorf("the upload has %v", got.header)
		}
	}
}
