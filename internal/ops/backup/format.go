package backup

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/record"
)

// vaultFormat is the version of everything in this file.
const vaultFormat = 1

// The vault's folders. A user's key is never part of a name, so a vault that renames or hides keys does no harm.
const (
	runsFolder      = "runs/"      // <run>: a plan, written first
	dataFolder      = "data/"      // <bucket>/<run>/<process>/<n/4096>/<n>: a chunk of a file
	listsFolder     = "lists/"     // <bucket>/<run>/<process>/<n>: a segment of entries; .../index: the segments
	exportsFolder   = "exports/"   // <run>/<process>: the teams
	endsFolder      = "ends/"      // <run>/<process>: a receipt
	snapshotsFolder = "snapshots/" // <run>: a head, written last
	suspectsFolder  = "suspects/"  // <run>/<process>: the chunks that it was told to copy again
	closedFolder    = "closed/"    // <run>: from now on no process finishes this run, or begins to build on it
	removedFolder   = "removed/"   // <run>: it is gone for good, whatever else is written under its name
)

// chunkBytes is the most that one object holds of a file, and so the most that a transfer has in memory.
const chunkBytes = 4 << 20

// plan is what all shards of a run agree on.
type plan struct {
	Format int    `json:"format"`
	Name   string `json:"name"`
	// ID tells apart the plans of shards that began at once, in a vault that lets one overwrite another.
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
	// Number is above that of every snapshot which the planner saw, so the order of snapshots rests on no clock.
	Number int    `json:"number"`
	Base   string `json:"base,omitempty"`
	// Unnamed is set if the operator gave no name. The next such command then resumes the run.
	Unnamed bool `json:"unnamed,omitempty"`
	Shards  int  `json:"shards"`
	// Buckets has their expected sizes, from which each shard works out its stripes.
	Buckets map[string]Count `json:"buckets"`
	// History is the cluster's before any shard copied a file. Release 0.5.0 left it out.
	History history `json:"history,omitzero"`
}

// Count is a number of files and their size. Each version counts, and no delete marker.
type Count struct {
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
}

func (c Count) plus(other Count) Count { return Count{c.Files + other.Files, c.Bytes + other.Bytes} }

// receipt is the result of a process that has done all of one shard.
type receipt struct {
	Plan    string    `json:"plan"`
	Shard   int       `json:"shard"`
	Began   time.Time `json:"began"`
	Ended   time.Time `json:"ended"`
	History history   `json:"history"`
	Break   string    `json:"break,omitempty"`
	Failed  int       `json:"failed,omitempty"`
	Export  object    `json:"export,omitzero"` // of shard 0
	Stripes []stripe  `json:"stripes"`
	// SpansBreak says that a break came after the run had begun.
	SpansBreak bool `json:"spans_break,omitempty"`
}

// Snapshot describes a run, finished or not.
type Snapshot struct {
	Name string `json:"snapshot"`
	// Time is when it began. It has every file that was saved before then, or a later state of that file.
	Time  time.Time `json:"time"`
	Ended time.Time `json:"ended,omitzero"`
	Count
	Complete bool `json:"complete"`
	// Failed counts the files and buckets that could not be read. It has them as its base had.
	Failed int `json:"failures"`
	// Break says why the cluster may have lost files since the base.
	Break string `json:"break,omitempty"`
	// Restoring names one of the buckets whose restore had not ended.
	Restoring string `json:"restoring,omitempty"`
	// MissingShards have yet to end.
	MissingShards []string `json:"missing_shards,omitempty"`
}

// head makes a run a snapshot.
type head struct {
	Format int `json:"format"`
	Snapshot
	Number   int      `json:"number"`
	Base     string   `json:"base,omitempty"`
	History  history  `json:"history"`
	Export   object   `json:"export"`
	Receipts []string `json:"receipts"`
	// SpansBreak is set if any receipt's is. The snapshot may then have the only copies of lost files.
	SpansBreak bool `json:"spans_break,omitempty"`
	// Sources name the snapshots that were being restored.
	Sources []string `json:"sources,omitempty"`
}

// stripe is the files of a bucket whose keys' hashes are in a span.
type stripe struct {
	Bucket string `json:"bucket"`
	span
	Count
	Index object `json:"index,omitzero"` // a list of segment; zero if there are no files
	// Restoring says that the bucket's restore had not ended. Mark is that restore's, if it has one.
	// Covers says that the stripe has all that was yet to come.
	Restoring bool   `json:"restoring,omitempty"`
	Mark      string `json:"mark,omitempty"`
	Covers    bool   `json:"covers,omitempty"`
}

// object names something in the vault. SHA256 is empty only where nothing records it.
type object struct {
	Name   string `json:"name"`
	SHA256 string `json:"sha256"`
}

func digestOf(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// segment is a list of entry, in the order of their keys.
type segment struct {
	object
	Last string `json:"last"` // its last key; empty if that is not known
}

// entry is one version of a file. A segment has those that are current.
type entry struct {
	Key      string `json:"key"`
	ETag     string `json:"etag"`
	Size     int64  `json:"size"`
	Modified int64  `json:"modified"`
	// Changed is the remote.Listed.Changed from just before it was copied, or zero.
	Changed int64 `json:"changed,omitempty"`
	// Unripe is set if the file was so new that a later version could be listed in the same way.
	Unripe bool `json:"unripe,omitempty"`
	// Headers are encoded like a URL's query, since they need not be UTF-8.
	Headers string `json:"headers"`
	// Tags are as a listing shows them. A restore takes them from Headers.
	Tags string `json:"tags,omitempty"`
	// Parts has the sizes of a multipart file's parts, which give it the same ETag again.
	Parts  []int64 `json:"parts,omitempty"`
	Chunks []chunk `json:"chunks,omitempty"`

	// Version is its id in the cluster, unless that is null. A Marker is a delete marker, and has no bytes.
	Version string `json:"version,omitempty"`
	Marker  bool   `json:"marker,omitempty"`
	// Lock is as the listing has shown it.
	Lock record.Lock `json:"lock,omitzero"`
	// Older has the noncurrent versions of a current one, oldest first.
	Older []entry `json:"older,omitempty"`
}

// md5In returns the MD5 that the ETag of a file which was sent whole is, and nil for any other ETag.
func md5In(etag string) []byte {
	if sum, err := hex.DecodeString(etag); err == nil && len(sum) == md5.Size {
		return sum
	}
	return nil
}

func (e *entry) look() remote.Look {
	return remote.Look{ETag: e.ETag, Size: e.Size, Modified: e.Modified, Tags: e.Tags}
}

func (e *entry) header() (http.Header, error) {
	values, err := url.ParseQuery(e.Headers)
	remote.AddLock(http.Header(values), e.Lock)
	return http.Header(values), err
}

// chunk is chunkBytes of a file, or the rest of it.
type chunk struct {
	Writer writer `json:"writer"`
	Number int    `json:"n"` // counts from 0 for each writer and bucket
	SHA256 string `json:"sha256"`
}

// chunksInFolder keeps the folders small in a vault that maps them to directories.
const chunksInFolder = 4096

func (c chunk) in(bucket string) object {
	name := fmt.Sprintf("%s%s/%s/%d/%d", dataFolder, folderOf(bucket), c.Writer, c.Number/chunksInFolder, c.Number)
	return object{name, c.SHA256}
}

// writer is "<run>/<shard>-<random>". Each process has its own, so no name is ever written twice.
type writer string

// folderOf has no dots, since SeaweedFS does not list a folder such as "plan.versions". No bucket has an underscore.
func folderOf(bucket string) string { return strings.ReplaceAll(bucket, ".", "_") }
