package api

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// CommandQuota takes a SetQuota, and answers with a QuotaSet.
const CommandQuota = "quota"

// SetQuota changes a bucket's limits. Nil keeps one, and zero lifts it.
type SetQuota struct {
	Bucket string `json:"bucket"`
	Bytes  *int64 `json:"bytes,omitempty"`
	Files  *int64 `json:"files,omitempty"`
}

// Arguments implements Logged.
func (s SetQuota) Arguments() (string, bool) {
	return s.Bucket + limitText("bytes", s.Bytes) + limitText("files", s.Files), true
}

func limitText(name string, limit *int64) string {
	switch {
	case limit == nil:
		return ""
	case *limit == 0:
		return flagText(name, "none")
	}
	return flagText(name, *limit)
}

// Quota is a bucket's limits. Zero is no limit.
type Quota struct {
	Bucket   string `json:"bucket"`
	MaxBytes int64  `json:"max_bytes"`
	MaxFiles int64  `json:"max_files"`
}

// QuotaSet is the controller's answer to a SetQuota.
type QuotaSet struct {
	Quota
	Version config.Version `json:"version"` // a config that has it
}

// Usage is what a bucket holds, as `baton usage` and S3's ?baton-usage show it.
type Usage struct {
	Quota
	Bytes     int64  `json:"bytes"`
	Files     int64  `json:"files"`
	Certainty string `json:"certainty"`
	// In a bucket with Versioning, Bytes and Files count every version and delete marker.
	Versioning record.Versioning `json:"versioning,omitempty"`
	Rules      int               `json:"lifecycle_rules,omitempty"`
	Limit      Limit             `json:"limit,omitzero"`
	// Totals is nil while the bucket's meters cannot be read, and in S3's answer.
	*Totals
}

// UsageOf converts a server's answer.
func UsageOf(u wire.BucketUsage) Usage {
	quota := Quota{u.Name, u.Quota.Bytes, u.Quota.Files}
	return Usage{quota, u.Bytes, u.Files, u.Certainty.String(), u.Versioning, u.Rules, Limit(u.Limit), nil}
}
