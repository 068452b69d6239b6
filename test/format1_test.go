package test

import (
	"net/http"
	"time"
)

const (
	midwayPath    = "testdata/format-1-midway.zip"
	midwayServers = 6
	// staleLabel is in the files that were replaced or deleted before the upgrade.
	staleLabel = "stale bytes"
)

var midwayBuckets = []string{"resting", "moving", "behind", "lent"}

// midway says what is in the archive of a format-1 cluster that was killed while one bucket was in mid-handover,
// another was on loan, and an owner of a third had missed writes.
type midway struct {
	Addresses []string
	Time      time.Time
	Loan      string // the plan
	Files     []versionedFile
	Open      []bucketUpload
}

type versionedFile struct {
	storedFile
	Version string
}

type bucketUpload struct {
	Bucket string
	openUpload
}

func (c *cluster) describeVersioned(server, bucket, key string, want []byte) versionedFile {
	c.t.Helper()
	answer, err := http.DefaultClient.Do(c.signed(server, http.MethodHead, bucket+"/"+key, nil))
	must(c.t, err)
	must(c.t, answer.Body.Close())
	return versionedFile{c.user(server).describe(c.t, bucket, key, want), answer.Header.Get("X-Baton-Version")}
}
