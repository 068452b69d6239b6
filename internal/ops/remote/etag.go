package remote

import (
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"hash"
)

// ETagger works out the ETag that S3 gives to the bytes written to it.
type ETagger struct {
	// parts has the sizes of those that have yet to end. It is empty for a file that was sent whole.
	parts  []int64
	filled int64
	part   hash.Hash
	sums   []byte // of the parts that have ended
}

// NewETagger takes the sizes of the file's parts, or none for a file that was sent whole.
func NewETagger(parts []int64) *ETagger { return &ETagger{parts: parts, part: md5.New()} }

// Write never fails.
func (t *ETagger) Write(all []byte) (int, error) {
	data := all
	for len(t.parts) > 0 && t.parts[0]-t.filled <= int64(len(data)) {
		rest := t.parts[0] - t.filled
		t.part.Write(data[:rest])
		t.sums = t.part.Sum(t.sums)
		t.part.Reset()
		data, t.parts, t.filled = data[rest:], t.parts[1:], 0
	}
	t.part.Write(data)
	t.filled += int64(len(data))
	return len(all), nil
}

// ETag has no quotes.
func (t *ETagger) ETag() string {
	_, _ = t.Write(nil) // a last part may be empty
	if t.sums == nil {
		return hex.EncodeToString(t.part.Sum(nil))
	}
	return ETagOfParts(t.sums)
}

// ETagOfParts takes the parts' MD5s, one after another.
func ETagOfParts(sums []byte) string { return fmt.Sprintf("%x-%d", md5.Sum(sums), len(sums)/md5.Size) }
