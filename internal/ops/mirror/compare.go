package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"net/http"
	"slices"
	"strings"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

// content is what a write gives a file: its ETag, its size and its headers. Its Look has no date.
type content struct {
	remote.Look
	Header http.Header
}

func (c content) isIn(f remote.File) bool {
	return c.HasBytesOf(f.Look) && difference(c.Header, f) == ""
}

// storedHeaders returns the headers that a copy gets. Some stores keep aws-chunked, which is of a request and not of
// its file, or the empty header that is left without it.
func storedHeaders(f remote.File) http.Header {
	stored := http.Header{}
	for name, values := range f.Headers(remote.IsStored) {
		value := strings.Join(values, ",")
		if name == "Content-Encoding" {
			isChunked := func(coding string) bool { return strings.EqualFold(strings.TrimSpace(coding), "aws-chunked") }
			value = strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(value, ","), isChunked), ","))
		}
		if value != "" || strings.HasPrefix(name, "X-Amz-Meta-") {
			stored.Set(name, value)
		}
	}
	return stored
}

// difference names a header in which a file differs from what is wanted, if there is one.
// It allows for the Content-Type that a store gives to a file which came with none.
func difference(wanted http.Header, f remote.File) string {
	got := storedHeaders(f)
	if wanted.Get("Content-Type") == "" {
		got.Del("Content-Type")
	}
	for _, name := range slices.AppendSeq(slices.Sorted(maps.Keys(wanted)), maps.Keys(got)) {
		if !slices.EqualFunc(wanted[name], got[name], sameText) {
			return name
		}
	}
	return ""
}

// sameText allows for a store that shows a value as it is, where the other encodes it by RFC 2047.
func sameText(a, b string) bool { return a == b || a == decoded(b) || decoded(a) == decoded(b) }

func decoded(value string) string {
	// Bytes that are no UTF-8 are labelled as Latin-1. As UTF-8, the decoder leaves them as they are.
	text, err := new(mime.WordDecoder).DecodeHeader(strings.ReplaceAll(value, "=?ISO-8859-1?", "=?UTF-8?"))
	if err != nil {
		return value
	}
	return text
}

func headWithTags(ctx context.Context, store *remote.Store, bucket, key string) (remote.File, error) {
	file, err := store.Head(ctx, bucket, key)
	if err == nil {
		err = store.AddTags(ctx, bucket, key, file)
	}
	return file, err
}

func (m *Mirror) headBoth(ctx context.Context, file api.File) (original, present remote.File, err error) {
	if original, err = headWithTags(ctx, m.From, file.Bucket, file.Key); err != nil {
		return original, present, fmt.Errorf("reading: %w", err)
	}
	if present, err = headWithTags(ctx, m.To, file.Bucket, file.Key); err != nil {
		return original, present, fmt.Errorf("reading the destination: %w", err)
	}
	return original, present, nil
}

// areEqual reads both files, unless the source has the ETag that Baton has computed from the destination's bytes.
func (m *Mirror) areEqual(ctx context.Context, file api.File, original, present remote.File) (bool, error) {
	switch {
	case !present.Exists() || original.Size != present.Size || difference(storedHeaders(original), present) != "":
		return false, nil
	case original.HasBytesOf(present.Look) && stampOf(present).Version != "":
		return true, nil
	}
	ofOriginal, err := digestOf(ctx, m.From, file, original.Look)
	var ofCopy digest
	if err == nil {
		ofCopy, err = digestOf(ctx, m.To, file, present.Look)
	}
	if err != nil && !errors.Is(err, remote.ErrChanged) && !remote.IsLost(err) {
		return false, fmt.Errorf("comparing: %w", err)
	}
	return err == nil && ofOriginal == ofCopy, nil
}

type digest [sha256.Size]byte

// digestOf reads a whole file, which must still be the expected one.
func digestOf(ctx context.Context, store *remote.Store, file api.File, expected remote.Look) (digest, error) {
	download, err := store.Get(ctx, remote.Read{Bucket: file.Bucket, Key: file.Key})
	if remote.StatusOf(err) == http.StatusNotFound {
		return digest{}, remote.ErrChanged
	} else if err != nil {
		return digest{}, err
	}
	defer download.Close()
	if download.ETag != expected.ETag {
		return digest{}, remote.ErrChanged
	}
	hash := sha256.New()
	_, err = io.Copy(hash, download)
	return digest(hash.Sum(nil)), err
}
