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
	// The feed does not know who made a change, or by which request. S3's parsers need these all the same.
	User    identity `json:"userIdentity"`
	Request struct {
		Address string `json:"sourceIPAddress"`
	} `json:"requestParameters"`
	Response struct {
		RequestID string `json:"x-amz-request-id"`
		HostID    string `json:"x-amz-id-2"`
	} `json:"responseElements"`
	S3 struct {
		Schema        string `json:"s3SchemaVersion"`
		Configuration string `json:"configurationId"`
		Bucket        struct {
			Name  string   `json:"name"`
			Owner identity `json:"ownerIdentity"`
			ARN   string   `json:"arn"`
		} `json:"bucket"`
		Object Object `json:"object"`
	} `json:"s3"`
}

type identity struct {
	Principal string `json:"principalId"`
}

// placeholder is the value of each field that only S3's form calls for.
const placeholder = "baton"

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
	// Resync has no file. It says that files will be posted again, and that a delete may be missed if its file had no event.
	Resync = "Baton:Resync"
)

func newRecord(name, region, bucket string, at time.Time) Record {
	r := Record{Version: "2.1", Source: "aws:s3", Region: region, Name: name}
	r.Time = at.UTC().Format("2006-01-02T15:04:05.000Z")
	r.S3.Schema, r.S3.Bucket.Name, r.S3.Bucket.ARN = "1.0", bucket, "arn:aws:s3:::"+bucket
	r.User.Principal, r.S3.Bucket.Owner.Principal, r.S3.Configuration = placeholder, placeholder, placeholder
	r.Request.Address, r.Response.RequestID, r.Response.HostID = "0.0.0.0", placeholder, placeholder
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
