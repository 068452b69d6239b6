package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"

	"baton.example/baton/internal/ops/remote"
)

// copyTries bounds the downloads of a file that is replaced just as its parts are asked for, or as its download breaks.
const copyTries = 5

var errWrongBytes = errors.New("the bytes that came from the cluster do not match their ETag")

// fileCopy copies a file as one GET finds it. The entry is made from that answer, and not from the listing,
// so a file that keeps changing costs no more than any other.
type fileCopy struct {
	*walk
	key      string
	version  string // empty for the current one
	reusable []*entry
	buffer   *bytes.Buffer
}

// run returns no entry for a file that has been deleted. copied is false if the vault had all of it already.
func (f *fileCopy) run(ctx context.Context) (e *entry, copied bool, err error) {
	for try := 1; try <= copyTries; try++ {
		e, err = f.try(ctx, try == copyTries)
		if !errors.Is(err, remote.ErrChanged) && !errors.Is(err, errWrongBytes) {
			break
		}
	}
	if e == nil || err != nil {
		return nil, false, err
	}
	same := func(old *entry) bool { return old.Headers == e.Headers && slices.Equal(old.Chunks, e.Chunks) }
	return e, !slices.ContainsFunc(f.reusable, same), nil
}

func (f *fileCopy) try(ctx context.Context, last bool) (*entry, error) {
	file := remote.Read{Bucket: f.bucket, Key: f.key, Version: f.version, Checksum: true}
	download, err := f.Cluster.Get(ctx, file)
	switch {
	case remote.HasCode(err, "NoSuchKey"), remote.HasCode(err, "NoSuchBucket"), remote.HasCode(err, "NoSuchVersion"),
		f.version == remote.NullVersion && remote.HasCode(err, "MethodNotAllowed"): // it is a delete marker by now
		return nil, nil
	case err != nil:
		return nil, f.clusterFault(fmt.Errorf("reading from the cluster: %w", err))
	}
	defer download.Close()
	if download.Size < 0 || download.Length != download.Size {
		return nil, errors.New("the cluster's answer does not say that it has the whole file")
	}
	whole := md5In(download.ETag) != nil
	e := &entry{
		Key: f.key, ETag: download.ETag, Size: download.Size, Modified: download.Modified, Tags: download.Tags,
		Unripe: !download.Ripe(),
	}
	if !whole {
		e.Parts, err = f.Cluster.PartSizes(ctx, file, e.ETag)
	}
	if errors.Is(err, remote.ErrChanged) && last && f.version == "" {
		// The bytes are still coming. Without the parts they are restored under another ETag.
		e.Unripe = true
	} else if err != nil {
		return nil, fmt.Errorf("reading from the cluster: %w", err)
	}
	// A checksum of parts fits only an upload in the same parts.
	kept := download.Headers(func(name string) bool {
		return remote.IsStored(name) || e.keepsETag() && remote.IsChecksum(name)
	})
	e.Headers = url.Values(kept).Encode()
	return e, f.saveBytes(ctx, e, download)
}

// clusterFault ends the command if no server has answered, or if the key has ceased to work.
func (j *job) clusterFault(err error) error {
	if remote.StatusOf(err) == 0 || remote.HasCode(err, "InvalidAccessKeyId") {
		j.stopFor(err)
	}
	return err
}

// saveBytes checks the bytes against the ETag. For a file of one chunk it leaves that to the vault,
// which computes the MD5 anyway. MD5 would cost more than all the rest of the copy.
func (f *fileCopy) saveBytes(ctx context.Context, e *entry, body io.Reader) error {
	wholeMD5 := md5In(e.ETag)
	vaultChecks := wholeMD5 != nil && e.Size <= chunkBytes
	tagger := remote.NewETagger(e.Parts)
	for left := e.Size; left > 0; left -= chunkBytes {
		f.buffer.Grow(int(min(left, chunkBytes)))
		data := f.buffer.AvailableBuffer()[:min(left, chunkBytes)]
		if _, err := io.ReadFull(body, data); err != nil {
			return fmt.Errorf("reading from the cluster: %w", err)
		}
		sum := wholeMD5
		if !vaultChecks {
			_, _ = tagger.Write(data) // it never fails
			sum = md5Of(data)
		}
		saved, err := f.saveChunk(ctx, len(e.Chunks), data, sum)
		if err != nil {
			return err
		}
		e.Chunks = append(e.Chunks, saved)
	}
	if knowsParts := wholeMD5 != nil || e.Parts != nil; !vaultChecks && knowsParts && tagger.ETag() != e.ETag {
		return errWrongBytes
	}
	return nil
}

// saveChunk writes nothing if an earlier version has the same bytes in the same place.
func (f *fileCopy) saveChunk(ctx context.Context, place int, data, md5 []byte) (chunk, error) {
	digest := digestOf(data)
	for _, old := range f.reusable {
		if place < len(old.Chunks) && old.Chunks[place].SHA256 == digest {
			return old.Chunks[place], nil
		}
	}
	c := chunk{f.writer, int(f.chunks.Add(1) - 1), digest}
	err := f.vault.put(ctx, c.in(f.bucket).Name, data, md5)
	if remote.HasCode(err, "BadDigest") {
		return c, errWrongBytes
	}
	f.stopFor(err)
	return c, err
}
