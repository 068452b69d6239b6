package s3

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
	"os"
	"strconv"
	"strings"
	"sync"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/spool"
)

// body is a request's decoded body. Nothing read from it may be trusted until finish has succeeded.
type body struct {
	intake
	source     io.Reader
	chunks     *sigv4.ChunkReader // the source, if the body is aws-chunked
	trailer    func() error       // reads and checks the end of those chunks, once
	pipe       *io.PipeReader     // the source, if the body is that of a copy
	size, left int64

	// Whoever reads the body feeds md5, which is so slow that it needs a core to itself. It is nil if etag is known.
	md5      hash.Hash
	feedsMD5 bool // Read does so itself
	etag     string

	sha256              hash.Hash // nil unless the signature covers the body's hash
	wantMD5, wantSHA256 []byte
	checksum            *checksum
}

// openBody checks all that the headers say about the body. The caller closes it.
func (q *request) openBody(limit int64) (*body, error) {
	b := &body{source: q, md5: md5.New()}
	var err error
	if b.size, err = q.bodySize(limit); err != nil {
		return nil, err
	}
	b.left = b.size
	if b.checksum, err = q.parseChecksum(); err != nil {
		return nil, err
	}
	if q.r.Header["Content-Md5"] != nil {
		if b.wantMD5, err = base64.StdEncoding.DecodeString(q.header("Content-Md5")); err != nil || len(b.wantMD5) != md5.Size {
			return nil, badRequest("InvalidDigest", "Content-MD5 is not an MD5 in base64.")
		}
	}
	if q.payload.Hashed {
		b.sha256, b.wantSHA256 = sha256.New(), q.payload.Hash[:]
	}
	if q.payload.Chunked {
		b.chunks = sigv4.NewChunkReader(q, q.payload)
		b.source, b.trailer = b.chunks, sync.OnceValue(b.finishChunks)
	} else if strings.Contains(strings.ToLower(q.header("Content-Encoding")), "aws-chunked") {
		if err := b.refuseFraming(); err != nil {
			return nil, err
		}
	}
	b.intake = q.newIntake(b)
	return b, nil
}

// refuseFraming is for a body that is called aws-chunked but not signed as such. S3 stores it as it is, which is right
// unless it does begin like a chunk: the framing would then be stored as the file.
func (b *body) refuseFraming() error {
	peeked := bufio.NewReader(b.source)
	b.source = peeked
	start, _ := peeked.Peek(int(min(b.size, 18))) // a later read meets any error again
	rest := bytes.TrimLeft(start, "0123456789abcdefABCDEF")
	if len(rest) < len(start) && (bytes.HasPrefix(rest, []byte("\r\n")) || bytes.HasPrefix(rest, []byte(";"))) {
		return errUnsignedFraming()
	}
	return nil
}

func errUnsignedFraming() error {
	return badRequest("InvalidRequest", "An aws-chunked body needs a STREAMING form of x-amz-content-sha256.")
}

// digest returns the MD5 that the body's reader must feed, or nil. A body of one chunk feeds it itself as it arrives, since
// there is no later chunk whose reading could overlap with the hashing.
func (b *body) digest() hash.Hash {
	b.feedsMD5 = b.md5 != nil && b.size <= record.MaxBlobSize
	if b.feedsMD5 {
		return nil
	}
	return b.md5
}

// close gives back all that the body holds.
func (b *body) close() {
	b.intake.close()
	if b.pipe != nil {
		_ = b.pipe.Close()
	}
}

// needChecksum makes sure that the body gets a checksum of one kind. It comes before the first Read.
func (b *body) needChecksum(algorithm string) error {
	a, err := algorithmNamed(algorithm)
	if err != nil {
		return err
	}
	if b.checksum == nil {
		b.checksum = &checksum{Hash: a.new(), name: a.storedName()}
	} else if b.checksum.name != a.storedName() {
		return badRequest("InvalidRequest", "The upload was created for "+a.name()+", but this part comes with "+b.checksum.name+".")
	}
	return nil
}

func (q *request) bodySize(limit int64) (int64, error) {
	size, decoded := q.r.ContentLength, q.header("X-Amz-Decoded-Content-Length")
	if q.payload.Chunked {
		var err error
		if size, err = strconv.ParseInt(decoded, 10, 64); err != nil {
			size = -1
		}
	} else if decoded != "" {
		// Taking the body as it is would store the chunks' framing as the file.
		return 0, errUnsignedFraming()
	}
	if size < 0 {
		return 0, &apiError{http.StatusLengthRequired, "MissingContentLength", "The request needs Content-Length, or x-amz-decoded-content-length if it is aws-chunked."}
	}
	if size > limit {
		return 0, badRequest("EntityTooLarge", fmt.Sprintf("The body of this request is at most %d bytes.", limit))
	}
	return size, nil
}

// Read yields exactly size bytes, or fails.
func (b *body) Read(p []byte) (int, error) {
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
		_ = b.trailer() // read it now, so that we never wait for the client while holding the last chunk; finish reports the error
	}
	if err == nil || errors.Is(err, io.EOF) && b.left == 0 {
		return n, nil
	}
	return n, readFailure(err)
}

func readFailure(err error) error {
	if _, ok := errors.AsType[*sigv4.Error](err); ok {
		return err
	}
	if _, ok := errors.AsType[*apiError](err); ok || errors.Is(err, spool.ErrDamaged) {
		return err
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return badRequest("RequestTimeout", "The body stopped arriving.")
	}
	return badRequest("IncompleteBody", "The body ended before its stated length.")
}

// finish checks the body against every digest that the request gave, and returns its ETag.
func (b *body) finish() (string, error) {
	if b.left > 0 {
		return "", fmt.Errorf("%d bytes of the body were never read", b.left)
	}
	if b.chunks != nil {
		if err := b.trailer(); err != nil {
			return "", err
		}
	}
	if b.sha256 != nil && !bytes.Equal(b.sha256.Sum(nil), b.wantSHA256) {
		return "", badRequest("XAmzContentSHA256Mismatch", "The body does not match its x-amz-content-sha256.")
	}
	if b.md5 != nil {
		sum := b.md5.Sum(nil)
		if b.wantMD5 != nil && !bytes.Equal(sum, b.wantMD5) {
			return "", badRequest("BadDigest", "The body does not match its Content-MD5.")
		}
		b.etag = hex.EncodeToString(sum)
	}
	if b.checksum != nil {
		if err := b.checksum.verify(); err != nil {
			return "", err
		}
	}
	return b.etag, nil
}

// finishChunks reads what follows the last byte: the last signatures and the trailer.
func (b *body) finishChunks() error {
	if _, err := io.ReadFull(b.chunks, make([]byte, 1)); err == nil {
		return badRequest("InvalidRequest", "The body is longer than x-amz-decoded-content-length.")
	} else if !errors.Is(err, io.EOF) {
		return readFailure(err)
	}
	name, value := b.chunks.Trailer()
	switch announced := b.checksum != nil && b.checksum.trailing; {
	case announced && name == b.checksum.name:
		return b.checksum.expect(value)
	case announced || name != "":
		return badRequest("MalformedTrailerError", "The body's trailer is not the one that x-amz-trailer names.")
	}
	return nil
}
