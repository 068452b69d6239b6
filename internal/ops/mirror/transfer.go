package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"baton.example/baton/internal/ops/remote"
)

// tries bounds the transfers of a file that keeps changing, or arrives damaged.
const tries = 6

var (
	// errAgain marks what another transfer may mend, and no retry of one call.
	errAgain = errors.New("the transfer failed")

	errDamaged = fmt.Errorf("%w: the source's bytes do not match its ETag: "+
		"if that store's ETags only look like MD5s, add --opaque-etags", errAgain)
	errUnsteady = fmt.Errorf("%w: two readings of the source's file differ", errAgain)
	errSize     = fmt.Errorf("%w: the source's bytes do not match its size", errAgain)
	errUnread   = errors.New("the copy cannot be read back")
	errNotShown = errors.New("the destination has taken the copy, and does not show it under this key")
)

// transfer copies one file as one GET finds it. Nothing appears at the destination before all of it is proven.
type transfer struct {
	*Mirror
	// write gets the source's headers, unless it has its own.
	write remote.Write
	// replaces is the destination's file beforehand.
	replaces stamp
	// expected is how the source has last shown the file. If onlyExpected is set, no other version will do.
	expected     remote.Look
	onlyExpected bool
	// checksum, unless it is nil, takes the place of the source's.
	checksum http.Header
	// beforeCommit, when set, is called before the call that makes the file appear.
	beforeCommit func(content, commit) error

	original remote.File
	// sent is zero until that call.
	sent  content
	spool spool
	// taken is set once the destination has confirmed that call. made is the version in its answer, if it gave one.
	taken bool
	made  string
}

// hasMade reports whether a file that has what was sent is this very write. An app may have saved the same.
func (t *transfer) hasMade(f remote.File) bool { return t.taken && t.made == stampOf(f).Version }

// run returns the destination's file afterwards, if it has tried to commit.
func (t *transfer) run(ctx context.Context) (remote.File, error) {
	t.spool.dir = t.State
	defer t.spool.close()
	err := t.try(ctx)
	for try := 1; try < tries && mayMend(err); try++ {
		err = t.try(ctx)
	}
	if !t.sent.Exists() {
		return remote.File{}, err
	}
	after, headErr := headWithTags(ctx, t.To, t.write.Bucket, t.write.Key)
	switch {
	case headErr != nil:
		return after, fmt.Errorf("%w, and %w", cmp.Or(err, headErr), errUnread)
	case t.sent.isIn(after) && stampOf(after) != t.replaces:
		return after, nil // also if an answer was lost, and the retry has failed its condition
	case err != nil:
		return after, err
	case !t.sent.HasBytesOf(after.Look):
		return after, errNotShown
	}
	return after, fmt.Errorf("the destination has not kept the header %s", difference(t.sent.Header, after))
}

func mayMend(err error) bool {
	return errors.Is(err, errAgain) || errors.Is(err, remote.ErrChanged) || remote.HasCode(err, "BadDigest")
}

func (t *transfer) try(ctx context.Context) error {
	t.sent = content{}
	download, err := t.From.Get(ctx, remote.Read{Bucket: t.write.Bucket, Key: t.write.Key, Checksum: true})
	if remote.StatusOf(err) == http.StatusNotFound {
		return errVanished
	} else if err != nil {
		return fmt.Errorf("reading: %w", err)
	}
	defer download.Close()
	if err := t.identify(ctx, download.File); err != nil {
		return err
	}
	if err := t.From.AddTags(ctx, t.write.Bucket, t.write.Key, t.original); err != nil {
		return fmt.Errorf("reading: %w", err)
	}
	parts, err := t.layoutOf(ctx, t.original.Look, http.MethodHead)
	if err != nil {
		return err
	}
	w, tagger, hash := t.write, remote.NewETagger(parts.sizes), sha256.New()
	if w.Header == nil {
		w.Header = storedHeaders(t.original)
	}
	w.Stamped = &t.made
	sizes, by := parts.toSend(t.original.Size), byPut
	if sizes != nil {
		by = byComplete
	}
	body := io.TeeReader(download, io.MultiWriter(tagger, hash))
	mayCommit := func(etag string) error {
		if extra, _ := io.CopyN(io.Discard, download, 1); extra > 0 {
			return errSize
		}
		if err := t.prove(ctx, parts, tagger.ETag(), digest(hash.Sum(nil))); err != nil {
			return err
		}
		return t.announce(content{remote.Look{ETag: etag, Size: t.original.Size}, w.Header}, by)
	}
	if by == byComplete {
		return t.putParts(ctx, w, body, sizes, mayCommit)
	}
	return t.putWhole(ctx, w, body, mayCommit)
}

// identify sets t.original. An answer may lack its length, or have been cut short by something that mended the length.
func (t *transfer) identify(ctx context.Context, got remote.File) error {
	if got.Size < 0 || got.ETag == t.expected.ETag && got.Size != t.expected.Size {
		shown, err := t.From.Head(ctx, t.write.Bucket, t.write.Key)
		switch {
		case err != nil:
			return fmt.Errorf("reading: %w", err)
		case !shown.Exists() || shown.ETag != got.ETag:
			return remote.ErrChanged
		case shown.Size < 0 || got.Size >= 0 && got.Size != shown.Size:
			return errSize
		}
		got.Size = shown.Size
	}
	switch {
	case got.ETag == "" && t.expected.ETag != "":
		return fmt.Errorf("%w: the source's answer has no ETag, so it may not be the file", errAgain)
	case t.onlyExpected && !got.HasBytesOf(t.expected):
		return errors.New("the source has another version than the one that is lost: copy it yourself if you want it")
	}
	t.original = got
	return nil
}

func broken(err error) error { return fmt.Errorf("%w: %w", errAgain, err) }

func (t *transfer) announce(sending content, by commit) error {
	if t.beforeCommit != nil {
		if err := t.beforeCommit(sending, by); err != nil {
			return err
		}
	}
	t.sent = sending
	return nil
}

// committed takes the answer to the call that makes the file appear. Another store than Baton may give any ETag.
func (t *transfer) committed(etag string, err error) error {
	if err != nil {
		return fmt.Errorf("writing: %w", err)
	}
	t.taken = true
	t.sent.ETag = cmp.Or(etag, t.sent.ETag)
	return nil
}

func (t *transfer) putWhole(ctx context.Context, w remote.Write, body io.Reader, mayCommit func(string) error) error {
	p, err := t.spool.next(body, t.original.Size)
	if err != nil {
		return broken(err)
	}
	if err := mayCommit(hex.EncodeToString(p.md5)); err != nil {
		return err
	}
	digests := p.digests()
	for _, f := range []remote.File{{Header: t.checksum}, t.original} {
		if name, sum := wholeChecksum(f); name != "" {
			digests.Set(name, sum)
			break
		}
	}
	return t.committed(t.To.Put(ctx, w, p.body, digests))
}

// wholeChecksum returns one checksum of all the file's bytes, if it has any. One that is made of its parts' is none.
func wholeChecksum(f remote.File) (name, sum string) {
	for name, values := range f.Headers(remote.IsChecksum) {
		ofParts := strings.Contains(values[0], "-") || f.Header.Get("X-Amz-Checksum-Type") == "COMPOSITE"
		if values[0] != "" && !ofParts && name != "X-Amz-Checksum-Algorithm" {
			return name, values[0]
		}
	}
	return "", ""
}

func (t *transfer) putParts(
	ctx context.Context, w remote.Write, body io.Reader, sizes []int64, mayCommit func(string) error,
) (err error) {
	upload, err := t.To.Begin(ctx, w)
	if err != nil {
		return fmt.Errorf("writing: %w", err)
	}
	defer func() {
		if err != nil {
			upload.Abort(ctx)
		}
	}()
	var sums []byte
	for _, size := range sizes {
		p, err := t.spool.next(body, size)
		if err != nil {
			return broken(err)
		}
		if err := upload.Send(ctx, p.body, p.digests()); err != nil {
			return fmt.Errorf("writing: %w", err)
		}
		sums = append(sums, p.md5...)
	}
	if err := mayCommit(remote.ETagOfParts(sums)); err != nil {
		return err
	}
	return t.committed(upload.Complete(ctx))
}
