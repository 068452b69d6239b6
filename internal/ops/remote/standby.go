package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// heldBytes is the size up to which a copy passes through memory, so that it can be sent again.
const heldBytes = 1 << 20

// Slot is a standby's record, as a worker has reserved it.
type Slot struct {
	Token  string
	Bucket record.BucketID
	// Term is the version of the config that made the site a standby.
	Term       config.Version
	Versioning record.Versioning
	Present    record.Record
	// Identity is the same for a bucket and its copy.
	Identity string
}

// ReserveCopy must come before the read of the source (rule S2).
func (s *Store) ReserveCopy(ctx context.Context, bucket, key string) (*Slot, error) {
	slot := new(Slot)
	call := Call{Method: http.MethodPost, Bucket: bucket, Key: key, Query: url.Values{extension.CopyParam: {""}}}
	return slot, s.retry(ctx, call, func(answer *http.Response) (err error) {
		defer answer.Body.Close()
		slot.Token = answer.Header.Get(extension.ReservationHeader)
		slot.Identity = answer.Header.Get(api.IdentityHeader)
		if slot.Present, err = api.ReadFrame(answer.Body); err != nil {
			return err
		}
		_, err = fmt.Sscanf(answer.Header.Get(api.SlotHeader), api.SlotLayout, &slot.Bucket, &slot.Term, &slot.Versioning)
		return err
	})
}

// OriginalOf selects a key's record at the source.
type OriginalOf struct {
	Bucket, Key string
	Version     string // empty for the current one
	Trust       api.Trust
	// No bytes come with NoBody, or if the record has the source Unless. Otherwise they begin at Offset.
	Unless record.Source
	NoBody bool
	Offset int64
}

// Original is a record of the source, which may be absent, and its file's bytes. The caller closes it.
type Original struct {
	Record record.Record
	// Intact says that the answer has met no break in the history that the worker trusts (rule S4).
	Intact bool
	// Identity is as in a Slot.
	Identity string
	Of       OriginalOf
	io.ReadCloser
}

// Original reads the source.
func (s *Store) Original(ctx context.Context, of OriginalOf) (*Original, error) {
	call := Call{Method: http.MethodGet, Bucket: of.Bucket, Key: of.Key, Query: ofVersion(of.Version)}
	call.Query.Set(extension.CopyParam, "")
	call.Query.Set(api.PointParam, of.Trust.Point.String())
	call.Query.Set(api.AcceptedParam, strconv.FormatUint(uint64(of.Trust.Accepted), 10))
	call.Query.Set(api.UnlessParam, of.Unless.String())
	if of.NoBody {
		call.Query.Set(api.NoBodyParam, "true")
	}
	if of.Offset > 0 {
		call.Header = http.Header{"Range": {fmt.Sprintf("bytes=%d-", of.Offset)}}
	}
	o := &Original{Of: of}
	return o, s.retry(ctx, call, func(answer *http.Response) (err error) {
		o.ReadCloser, o.Intact = answer.Body, answer.Header.Get(api.IntactHeader) == "true"
		o.Identity = answer.Header.Get(api.IdentityHeader)
		if o.Record, err = api.ReadFrame(answer.Body); err != nil {
			_ = answer.Body.Close()
		}
		return err
	})
}

// WriteCopy writes an original that has no manifest on a slot. content has its bytes.
func (s *Store) WriteCopy(ctx context.Context, w Write, on *Slot, original *record.Record, content io.Reader) error {
	frame, err := api.Frame(*original)
	if err != nil {
		return err
	}
	body, err := Passing(io.MultiReader(bytes.NewReader(frame), content), int64(len(frame))+original.Size)
	if err == nil {
		_, err = s.Ask(ctx, on.writing(w, body))
	}
	return err
}

// CompleteCopy is WriteCopy for an original whose parts are those of the upload.
func (u *Upload) CompleteCopy(ctx context.Context, on *Slot, original *record.Record) error {
	frame, err := api.Frame(*original)
	if err != nil {
		return err
	}
	call := on.writing(u.write, bytes.NewReader(frame))
	call.Query.Set("uploadId", u.id)
	_, err = u.store.Ask(ctx, call)
	return err
}

func (s *Slot) writing(w Write, body Payload) Call {
	query := url.Values{extension.CopyParam: {""}, api.PresentParam: {s.Present.Meta.ETag}}
	maps.Copy(query, w.Query)
	return Call{http.MethodPut, w.Bucket, w.Key, query, http.Header{extension.ReservationHeader: {s.Token}}, body}
}

// IsRefusedSwap reports whether a window or another copy has passed a slot. The worker then starts again.
func IsRefusedSwap(err error) bool {
	return StatusOf(err) == extension.StatusExpired || HasCode(err, extension.ConflictCode)
}

// Passing returns the next bytes of a reader as a payload. A call with a long one gets only one attempt that reads it.
func Passing(from io.Reader, size int64) (Payload, error) {
	if size > heldBytes {
		return &passing{from: from, size: size}, nil
	}
	held := make([]byte, size)
	_, err := io.ReadFull(from, held)
	return bytes.NewReader(held), err
}

type passing struct {
	from       io.Reader
	size, read int64
}

func (p *passing) Size() int64 { return p.size }

func (p *passing) ReadAt(into []byte, offset int64) (int, error) {
	if offset != p.read {
		return 0, errors.New("the bytes have passed")
	}
	n, err := io.ReadFull(p.from, into)
	p.read += int64(n)
	return n, err
}

// isSpent reports whether no further attempt could read a payload.
func isSpent(body Payload) bool {
	p, passes := body.(*passing)
	return passes && p.read > 0
}
