package events

import (
	"net/url"
	"strings"
	"time"

	"baton.example/baton/internal/proto/api"
)

// Message is the body of a post.
type Message struct {
	Records []Record `json:"Records"`
}

// Record is one event, in the form of S3's notifications.
type Record struct {
	Version string `json:"eventVersion"`
	Source  string `json:"eventSource"`
	Region  string `json:"awsRegion"`
	Time    string `json:"eventTime"`
	Name    string `json:"eventName"`
	S3      struct {
		Schema string `json:"s3SchemaVersion"`
		Bucket struct {
			Name string `json:"name"`
			ARN  string `json:"arn"`
		} `json:"bucket"`
		Object Object `json:"object"`
	} `json:"s3"`
}

// Object is the file of a Record. Its key is encoded as in a form, except for its slashes.
type Object struct {
	Key       string `json:"key"`
	Size      *int64 `json:"size,omitempty"`
	ETag      string `json:"eTag,omitempty"`
	VersionID string `json:"versionId,omitempty"`
	Sequencer string `json:"sequencer,omitempty"`
}

// The names of the events. A record does not say which call stored it, so every file is said to be put.
const (
	Created = "ObjectCreated:Put"
	Removed = "ObjectRemoved:Delete"
	Marked  = "ObjectRemoved:DeleteMarkerCreated"
	// Resync has no file. It says that deletes in a bucket may have been missed, and that files will be posted again.
	Resync = "Baton:Resync"
)

func newRecord(name, region, bucket string, at time.Time) Record {
	r := Record{Version: "2.1", Source: "aws:s3", Region: region, Name: name}
	r.Time = at.UTC().Format("2006-01-02T15:04:05.000Z")
	r.S3.Schema, r.S3.Bucket.Name, r.S3.Bucket.ARN = "1.0", bucket, "arn:aws:s3:::"+bucket
	return r
}

func resyncRecord(region, bucket string) Record { return newRecord(Resync, region, bucket, time.Now()) }

func recordOf(region, bucket string, c api.FileChange) Record {
	r := newRecord(Removed, region, bucket, c.Time)
	key := strings.ReplaceAll(url.QueryEscape(c.Key), "%2F", "/")
	r.S3.Object = Object{Key: key, VersionID: c.VersionID, Sequencer: c.Sequencer}
	switch c.State {
	case api.FileStored:
		r.Name, r.S3.Object.Size, r.S3.Object.ETag = Created, &c.Size, c.ETag
	case api.FileMarked:
		r.Name = Marked
	case api.FileDeleted:
	}
	return r
}
