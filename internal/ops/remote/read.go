package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// RipeAge is the age from which no later write can get a file's date.
// Dates are whole seconds, and a store's clocks may be 2 s apart.
const RipeAge = 4 * time.Second

// ErrChanged ends a download whose file was replaced or deleted before the download could be resumed.
var ErrChanged = errors.New("the file has changed meanwhile")

// File is a file as one GET or HEAD has shown it. An absent one has the zero Look.
type File struct {
	Look
	// Header has all of the answer's headers.
	Header http.Header
}

func fileIn(header http.Header) File {
	size := header.Get("Content-Length")
	if _, total, partial := strings.Cut(header.Get("Content-Range"), "/"); partial {
		size = total
	}
	modified, _ := http.ParseTime(header.Get("Last-Modified")) // a file without a date never ripens
	f := File{Look{ETag: strings.Trim(header.Get("Etag"), `"`), Modified: modified.Unix()}, header}
	f.Tags = header.Get(tagsHeader)
	var err error
	if f.Size, err = strconv.ParseInt(size, 10, 64); err != nil {
		f.Size = -1
	}
	f.Look = f.ofFile()
	return f
}

// Ripe reports whether every later write changes the file's Look, even one that changes only its headers.
func (f File) Ripe() bool {
	now, err := http.ParseTime(f.Header.Get("Date"))
	return err == nil && f.Modified > 0 && now.Sub(time.Unix(f.Modified, 0)) >= RipeAge
}

// IsStored reports whether a store keeps the header of this canonical name with a file.
func IsStored(name string) bool {
	switch name {
	case "Content-Type", "Content-Encoding", "Content-Language", "Content-Disposition", "Cache-Control", "Expires":
		return true
	}
	return name == tagsHeader || strings.HasPrefix(name, "X-Amz-Meta-")
}

// IsChecksum reports whether the header of this canonical name has a checksum of the bytes that came with it.
func IsChecksum(name string) bool {
	return strings.HasPrefix(name, "X-Amz-Checksum-") && name != "X-Amz-Checksum-Type"
}

// Headers returns those of the answer's headers whose names are wanted, such as by IsStored.
func (f File) Headers(wanted func(name string) bool) http.Header {
	chosen := http.Header{}
	for name, values := range f.Header {
		if wanted(name) {
			chosen[name] = values
		}
	}
	return chosen
}

// Head returns no error for an absent file.
func (s *Store) Head(ctx context.Context, bucket, key string) (File, error) {
	answer, err := s.asStored(ctx, Call{Method: http.MethodHead, Bucket: bucket, Key: key, Header: wantingTags()})
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusNotFound {
		return File{Header: refusal.Header}, nil
	} else if err != nil {
		return File{}, err
	}
	return fileIn(answer.Header), answer.Body.Close()
}

// asStored is Do for a read of a file. Google's store unpacks a compressed file, and omits its length, unless the call
// accepts gzip. No call does so at first, since a proxy may then pack a plain file.
func (s *Store) asStored(ctx context.Context, c Call) (*http.Response, error) {
	plain, err := s.Do(ctx, c)
	if err != nil || fileIn(plain.Header).Size >= 0 || plain.Header.Get("Content-Encoding") != "" {
		return plain, err
	}
	c.Header = c.Header.Clone()
	c.Header.Set("Accept-Encoding", "gzip")
	packed, err := s.Do(ctx, c)
	if err != nil {
		_ = plain.Body.Close()
		return nil, err
	}
	// What a proxy packs on the way has no length, or an ETag that is weak or its own.
	f, etag := fileIn(packed.Header), strings.TrimPrefix(fileIn(plain.Header).ETag, `W/"`)
	if f.Header.Get("Content-Encoding") == "gzip" && f.Size >= 0 && etag != "" && f.ETag == etag {
		_ = plain.Body.Close()
		return packed, nil
	}
	_ = packed.Body.Close()
	return plain, nil
}

// Read selects a whole file, or one Part of it, or Length bytes that begin at From.
type Read struct {
	Bucket, Key  string
	Version      string // empty for the current one
	Part         int
	From, Length int64
	// Checksum asks for the checksum that is stored with the file or part.
	Checksum bool
}

// Download is the bytes of one version of a file. If its connection breaks, it asks for the rest.
// It gives io.EOF only after all the bytes that the store has announced.
type Download struct {
	File
	// From and Length say which of the file's bytes come. A store may ignore Read.Part, and send them all.
	// Length and Size are negative if the store has not told them.
	From, Length int64

	ctx     context.Context
	store   *Store
	call    Call
	body    io.ReadCloser
	got     int64
	stalled int // breaks since the last byte
}

// Get begins a download, which the caller closes. It fails if the store does not send the range that was asked for.
func (s *Store) Get(ctx context.Context, r Read) (*Download, error) {
	c := Call{Method: http.MethodGet, Bucket: r.Bucket, Key: r.Key, Query: ofVersion(r.Version), Header: wantingTags()}
	if r.Part > 0 {
		c.Query.Set("partNumber", strconv.Itoa(r.Part))
	}
	if r.Length > 0 {
		c.Header.Set("Range", byteRange(r.From, r.Length))
	}
	if r.Checksum {
		c.Header.Set("X-Amz-Checksum-Mode", "ENABLED")
	}
	answer, err := s.asStored(ctx, c) //nolint:bodyclose // Download.Close does
	if err != nil {
		return nil, err
	}
	d := &Download{File: fileIn(answer.Header), ctx: ctx, store: s, call: c, body: answer.Body}
	d.From, d.Length = spanOf(answer)
	if r.Length > 0 && (d.From != r.From || d.Length != r.Length) {
		_ = d.Close()
		return nil, fmt.Errorf("asked for %d bytes from %d, the store sends %d from %d", r.Length, r.From, d.Length, d.From)
	}
	return d, nil
}

func byteRange(from, length int64) string { return fmt.Sprintf("bytes=%d-%d", from, from+length-1) }

func spanOf(answer *http.Response) (from, length int64) {
	if span := answer.Header.Get("Content-Range"); span != "" {
		var last int64
		if _, err := fmt.Sscanf(span, "bytes %d-%d/", &from, &last); err == nil {
			return from, last - from + 1
		}
	}
	return 0, answer.ContentLength
}

func (d *Download) Read(p []byte) (int, error) {
	for {
		n, err := d.body.Read(p)
		d.got += int64(n)
		if n > 0 {
			d.stalled = 0
		}
		switch {
		case err == nil || d.Length < 0:
			return n, err
		case d.got == d.Length:
			return n, io.EOF
		}
		if err := d.resume(err); err != nil || n > 0 {
			return n, err
		}
	}
}

// resume replaces a body that has broken. Its errors never wrap io.EOF, which a reader could take for the end.
func (d *Download) resume(cause error) error {
	_ = d.body.Close()
	if d.stalled == attempts || d.ETag == "" || d.ctx.Err() != nil {
		return fmt.Errorf("the download broke after %d of %d bytes: %s", d.got, d.Length, cause.Error())
	}
	d.store.backOff(d.ctx, d.stalled)
	d.stalled++
	from, length := d.From+d.got, d.Length-d.got
	rest := d.call
	rest.Query = ofVersion(d.call.Query.Get(versionParam))
	rest.Header = http.Header{"Range": {byteRange(from, length)}, "If-Match": {`"` + d.ETag + `"`}}
	answer, err := d.store.asStored(d.ctx, rest) //nolint:bodyclose // Close does
	switch status := StatusOf(err); {
	case status == http.StatusNotFound, status == http.StatusPreconditionFailed,
		status == http.StatusRequestedRangeNotSatisfiable:
		return ErrChanged
	case status != 0:
		return err
	case err != nil:
		return fmt.Errorf("resuming the download: %s", err.Error())
	}
	gotFrom, gotLength := spanOf(answer)
	switch {
	case !fileIn(answer.Header).HasBytesOf(d.Look):
		err = ErrChanged
	case gotFrom != from || gotLength != length:
		err = fmt.Errorf("the download broke after %d of %d bytes, and the store does not send the rest", d.got, d.Length)
	default:
		d.body = answer.Body
		return nil
	}
	_ = answer.Body.Close()
	return err
}

// Close frees the connection.
func (d *Download) Close() error { return d.body.Close() }
