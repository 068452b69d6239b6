package gateway

import (
	"bytes"
	"strconv"
)

const (
	// mostSpans bounds those of about one blob. S3 wants 8 KiB in each chunk but the last, which makes 128.
	mostSpans = 512
	// sizeDigits is the most that a chunk's size has.
	sizeDigits = 16
)

// span is some bytes of a body, by their offsets.
type span struct{ from, to int64 }

// content finds a file's bytes in a body, among the framing of aws-chunked if it has that.
// It checks nothing: where it errs, a push is wrong, and the server sends its own bytes.
type content struct {
	chunked bool
	spans   []span
	found   int64 // the bytes in spans
	// shredded says that there have been too many spans. From then on it only counts.
	shredded bool

	offset int64
	// inChunk is what is left of a chunk's bytes. Between chunks, line has the start of the present line.
	inChunk int64
	line    []byte
	ended   bool
}

// scan takes the body's next bytes.
func (c *content) scan(p []byte) {
	for len(p) > 0 && !c.ended {
		n := len(p)
		if c.chunked && c.inChunk == 0 {
			n = c.scanLine(p)
		} else {
			if c.chunked {
				n = int(min(int64(n), c.inChunk))
				c.inChunk -= int64(n)
			}
			c.add(span{c.offset, c.offset + int64(n)})
		}
		p, c.offset = p[n:], c.offset+int64(n)
	}
}

// scanLine returns how many bytes it has used. A line is empty after a chunk, and SIZE[;SIGNATURE] before one.
func (c *content) scanLine(p []byte) int {
	text, _, whole := bytes.Cut(p, []byte("\n"))
	c.line = append(c.line, text[:min(len(text), sizeDigits+1-len(c.line))]...)
	if !whole {
		return len(p)
	}
	if digits, _, _ := bytes.Cut(bytes.TrimSpace(c.line), []byte(";")); len(digits) > 0 {
		size, err := strconv.ParseUint(string(digits), 16, 63)
		c.inChunk, c.ended = int64(size), err != nil || size == 0
	}
	c.line = c.line[:0]
	return len(text) + 1
}

func (c *content) add(s span) {
	c.found += s.to - s.from
	switch last := len(c.spans) - 1; {
	case last >= 0 && c.spans[last].to == s.from:
		c.spans[last].to = s.to
	case len(c.spans) < mostSpans:
		c.spans = append(c.spans, s)
	default:
		c.shredded = true
	}
}

// take removes the first size bytes of those that have been found. It returns nil if they are shredded.
func (c *content) take(size int64) (taken []span) {
	c.found -= size
	for size > 0 && !c.shredded {
		first := &c.spans[0]
		n := min(size, first.to-first.from)
		taken, size = append(taken, span{first.from, first.from + n}), size-n
		first.from += n
		if first.from == first.to {
			c.spans = c.spans[1:]
		}
	}
	return taken
}
