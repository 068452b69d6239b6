package sigv4

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"baton.example/baton/client/shared/concat"
)

const (
	// maxLine bounds a chunk's header and a trailer line.
	maxLine = 4096
	// maxTrailerLines counts blank lines too, of which clients send different numbers.
	maxTrailerLines = 8

	emptyHash = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// ChunkReader decodes an aws-chunked body in constant memory. It hands out a chunk's bytes before it has checked
// their signature, so nothing that it returns may be trusted until Read has returned io.EOF.
type ChunkReader struct {
	payload Payload
	source  *bufio.Reader
	err     error

	inChunk bool
	left    int64     // bytes of the present chunk not yet read
	claimed string    // its signature
	sum     hash.Hash // of its bytes, if chunks are signed

	trailerName, trailerValue string
}

// NewChunkReader decodes the body of a request whose Payload is Chunked.
// A cut-off body gives io.ErrUnexpectedEOF, and a malformed or forged one an *Error.
func NewChunkReader(body io.Reader, p Payload) *ChunkReader {
	return &ChunkReader{payload: p, source: bufio.NewReaderSize(body, maxLine), sum: sha256.New()}
}

// Trailer returns the trailing header, if there was one, once Read has returned io.EOF. Its name is in lower case.
func (c *ChunkReader) Trailer() (name, value string) { return c.trailerName, c.trailerValue }

func (c *ChunkReader) Read(p []byte) (int, error) {
	if c.err == nil && c.left == 0 {
		c.err = c.nextChunk()
	}
	if c.err != nil {
		return 0, c.err
	}
	n, err := c.source.Read(p[:min(int64(len(p)), c.left)])
	if c.payload.key != nil {
		c.sum.Write(p[:n])
	}
	c.left -= int64(n)
	c.err = unexpected(err)
	return n, c.err
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func badChunks(why string) error {
	return &Error{"InvalidRequest", "The aws-chunked body is malformed: " + why + "."}
}

// line returns io.EOF only if the body ends where a line would start.
func (c *ChunkReader) line() (string, error) {
	b, err := c.source.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return "", badChunks("a line is too long")
	case err != nil && len(b) > 0:
		return "", unexpected(err)
	case err != nil:
		return "", err
	}
	return strings.TrimSuffix(string(b[:len(b)-1]), "\r"), nil
}

// nextChunk finishes the present chunk and starts the next. After the last it returns io.EOF.
func (c *ChunkReader) nextChunk() error {
	if c.inChunk {
		if rest, err := c.line(); err != nil {
			return unexpected(err)
		} else if rest != "" {
			return badChunks("a chunk is longer than its header says")
		}
		if err := c.checkChunk(); err != nil {
			return err
		}
	}
	header, err := c.line()
	if err != nil {
		return unexpected(err)
	}
	digits, claimed, signed := strings.Cut(header, ";chunk-signature=")
	size, err := strconv.ParseUint(digits, 16, 63)
	if err != nil || signed != (c.payload.key != nil) {
		return badChunks("a chunk's header does not have the form that x-amz-content-sha256 names")
	}
	c.inChunk, c.left, c.claimed = true, int64(size), claimed
	if size > 0 {
		return nil
	}
	if err := c.checkChunk(); err != nil {
		return err
	}
	return c.readTrailer()
}

func (c *ChunkReader) checkChunk() error { return c.check("-PAYLOAD", emptyHash+"\n") }

// check compares the claimed signature with that of the bytes hashed since the last check.
func (c *ChunkReader) check(kind, infix string) error {
	p := &c.payload
	if p.key == nil {
		return nil
	}
	p.previous = p.key.sign(algorithm+kind, p.stamp, func(b []byte) []byte {
		b = concat.Append(append(b, p.previous[:]...), "\n", infix)
		return hex.AppendEncode(b, c.sum.Sum(nil))
	})
	c.sum.Reset()
	if !p.previous.matches(c.claimed) {
		return &Error{"SignatureDoesNotMatch", "The signature of a chunk or of the trailer does not match."}
	}
	return nil
}

// readTrailer reads to the end of the body, and returns io.EOF if all is well.
func (c *ChunkReader) readTrailer() error {
	c.claimed = ""
	for range maxTrailerLines {
		line, err := c.line()
		if errors.Is(err, io.EOF) {
			return c.checkTrailer()
		} else if err != nil {
			return err
		}
		name, value, isHeader := strings.Cut(line, ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case line == "":
		case !c.payload.trailer || !isHeader || name == "" || c.claimed != "":
			return badChunks("something follows the last chunk")
		case name == "x-amz-trailer-signature":
			c.claimed = value
		case c.trailerName != "":
			return badChunks("it has more than one trailer")
		default:
			c.trailerName, c.trailerValue = name, value
			c.sum.Write([]byte(name + ":" + value + "\n"))
		}
	}
	return badChunks("the trailer is too long")
}

func (c *ChunkReader) checkTrailer() error {
	if c.payload.trailer {
		if err := c.check("-TRAILER", ""); err != nil {
			return err
		}
	}
	return io.EOF
}
