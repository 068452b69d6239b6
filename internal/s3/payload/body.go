// Package payload decodes a request's body, and checks it against every digest that the request gives, so that no damaged byte is stored.
package payload

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/transport"
)

// Body is a request's decoded body. Nothing read from it may be trusted until Finish has succeeded.
type Body struct {
	transport.Intake
	source  io.Reader
	chunks  *sigv4.ChunkReader // the source, if the body is aws-chunked
	trailer func() error       // reads and checks the end of those chunks, once
	pipe    io.Closer          // the source, if the body is that of a copy
	Size    int64
	left    int64

	// Whoever reads the body feeds md5, which is so slow that it needs a core to itself. It is nil if ETag is known.
	md5      hash.Hash
	feedsMD5 bool   // Read does so itself
	ETag     string // known from the start for a copy of a whole file, and otherwise after Finish

	sha256              hash.Hash // nil unless the signature covers the body's hash
	wantMD5, wantSHA256 []byte
	checksum            *givenChecksum
}

// Open checks all that the headers say about the body. The caller closes it.
func Open(x *transport.Exchange, signed *sigv4.Payload, limit int64) (*Body, error) {
	b := &Body{source: x, md5: md5.New()}
	var err error
	if b.Size, err = bodySize(x, signed, limit); err != nil {
		return nil, err
	}
	b.left = b.Size
	if b.checksum, err = parseChecksum(x, signed); err != nil {
		return nil, err
	}
	if x.R.Header["Content-Md5"] != nil {
		if b.wantMD5, err = base64.StdEncoding.DecodeString(x.Header("Content-Md5")); err != nil || len(b.wantMD5) != md5.Size {
			return nil, s3err.BadRequest("InvalidDigest", "Content-MD5 is not an MD5 in base64.")
		}
	}
	if signed.Hashed {
		b.sha256, b.wantSHA256 = sha256.New(), signed.Hash[:]
	}
	if signed.Chunked {
		b.chunks = sigv4.NewChunkReader(x, *signed)
		b.source, b.trailer = b.chunks, sync.OnceValue(b.finishChunks)
	} else if strings.Contains(strings.ToLower(x.Header("Content-Encoding")), "aws-chunked") {
		if err := b.refuseFraming(); err != nil {
			return nil, err
		}
	}
	b.Intake = x.NewIntake(b)
	return b, nil
}

// OfCopy returns the source of a copy as a body. source is nil if size is 0, and etag is empty unless it is known.
func OfCopy(x *transport.Exchange, source io.ReadCloser, size int64, etag string) *Body {
	b := &Body{source: source, pipe: source, Size: size, left: size, ETag: etag}
	if etag == "" {
		b.md5 = md5.New()
	}
	b.Intake = x.NewIntake(b)
	return b
}

// Replace has the body read a form's file, in place of the request's own bytes.
func (b *Body) Replace(file io.Reader) { b.source = file }

// DropRead makes the body what is left of it. The digests that the request gave still cover the whole.
func (b *Body) DropRead() { b.Size = b.left }

// refuseFraming is for a body that is called aws-chunked but not signed as such. S3 stores it as it is, which is right
// unless it does begin like a chunk: the framing would then be stored as the file.
func (b *Body) refuseFraming() error {
	peeked := bufio.NewReader(b.source)
	b.source = peeked
	start, _ := peeked.Peek(int(min(b.Size, 18))) // a later read meets any error again
	rest := bytes.TrimLeft(start, "0123456789abcdefABCDEF")
	if len(rest) < len(start) && (bytes.HasPrefix(rest, []byte("\r\n")) || bytes.HasPrefix(rest, []byte(";"))) {
		return errUnsignedFraming()
	}
	return nil
}

func errUnsignedFraming() error {
	return s3err.BadRequest("InvalidRequest", "An aws-chunked body needs a STREAMING form of x-amz-content-sha256.")
}

// Digest returns the MD5 that the body's reader must feed, or nil. A body of one chunk feeds it itself as it arrives, since
// there is no later chunk whose reading could overlap with the hashing.
func (b *Body) Digest() hash.Hash {
	b.feedsMD5 = b.md5 != nil && b.Size <= record.MaxBlobSize
	if b.feedsMD5 {
		return nil
	}
	return b.md5
}

// Close gives back all that the body holds.
func (b *Body) Close() {
	b.Intake.Close()
	if b.pipe != nil {
		_ = b.pipe.Close()
	}
}

// NeedChecksum makes sure that the body gets a checksum of one kind. It comes before the first Read.
func (b *Body) NeedChecksum(algorithm string) error {
	a, err := checksum.Named(algorithm)
	if err != nil {
		return err
	}
	if b.checksum == nil {
		b.checksum = &givenChecksum{Hash: a.New(), name: a.StoredName()}
	} else if b.checksum.name != a.StoredName() {
		return s3err.BadRequest("InvalidRequest", "The upload was created for "+a.Name()+", but this part comes with "+b.checksum.name+".")
	}
	return nil
}

func bodySize(x *transport.Exchange, signed *sigv4.Payload, limit int64) (int64, error) {
	size, decoded := x.R.ContentLength, x.Header("X-Amz-Decoded-Content-Length")
	if signed.Chunked {
		var err error
		if size, err = strconv.ParseInt(decoded, 10, 64); err != nil {
			size = -1
		}
	} else if decoded != "" {
		// Taking the body as it is would store the chunks' framing as the file.
		return 0, errUnsignedFraming()
	}
	if size < 0 {
		return 0, s3err.New(http.StatusLengthRequired, "MissingContentLength", "The request needs Content-Length, or x-amz-decoded-content-length if it is aws-chunked.")
	}
	if size > limit {
		return 0, s3err.BadRequest("EntityTooLarge", fmt.Sprintf("The body of this request is at most %d bytes.", limit))
	}
	return size, nil
}

// Read yields exactly size bytes, or fails.
func (b *Body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	n, err := b.source.Read(p[:min(int64(len(p)), b.left)])
	b.left -= int64(n)
	if b.feedsMD5 {
		b.md5.Write(p[:n])
	}
	if b.sha256 != nil {
		b.sha256.Write(p[:n])
	}
	if b.checksum != nil {
		b.checksum.Write(p[:n])
	}
	if b.left == 0 && b.chunks != nil {
		_ = b.trailer() // read it now, so that we never wait for the client while holding the last chunk; Finish reports the error
	}
	if err == nil || errors.Is(err, io.EOF) && b.left == 0 {
		return n, nil
	}
	return n, transport.ReadFailure(err)
}

// Finish checks the body against every digest that the request gave, and returns its ETag.
func (b *Body) Finish() (string, error) {
	if b.left > 0 {
		return "", fmt.Errorf("%d bytes of the body were never read", b.left)
	}
	if b.chunks != nil {
		if err := b.trailer(); err != nil {
			return "", err
		}
	}
	if b.sha256 != nil && !bytes.Equal(b.sha256.Sum(nil), b.wantSHA256) {
		return "", s3err.BadRequest("XAmzContentSHA256Mismatch", "The body does not match its x-amz-content-sha256.")
	}
	if b.md5 != nil {
		sum := b.md5.Sum(nil)
		if b.wantMD5 != nil && !bytes.Equal(sum, b.wantMD5) {
			return "", s3err.BadRequest("BadDigest", "The body does not match its Content-MD5.")
		}
		b.ETag = hex.EncodeToString(sum)
	}
	if b.checksum != nil {
		if err := b.checksum.verify(); err != nil {
			return "", err
		}
	}
	return b.ETag, nil
}

// finishChunks reads what follows the last byte: the last signatures and the trailer.
func (b *Body) finishChunks() error {
	if _, err := io.ReadFull(b.chunks, make([]byte, 1)); err == nil {
		return s3err.BadRequest("InvalidRequest", "The body is longer than x-amz-decoded-content-length.")
	} else if !errors.Is(err, io.EOF) {
		return transport.ReadFailure(err)
	}
	name, value := b.chunks.Trailer()
	switch announced := b.checksum != nil && b.checksum.trailing; {
	case announced && name == b.checksum.name:
		return b.checksum.expect(value)
	case announced || name != "":
		return s3err.BadRequest("MalformedTrailerError", "The body's trailer is not the one that x-amz-trailer names.")
	}
	return nil
}

// ReadVerified returns a whole body, once it has passed its digests.
func (b *Body) ReadVerified() ([]byte, error) {
	whole, err := b.Next(nil, b.Size) // from no pool, so it needs no release
	if err != nil {
		return nil, err
	}
	b.md5.Write(whole.Bytes())
	_, err = b.Finish()
	return whole.Bytes(), err
}
