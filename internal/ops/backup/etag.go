package backup

import (
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"hash"
)

// md5In returns the MD5 that the ETag of a file which was sent whole is, and nil for any other ETag.
func md5In(etag string) []byte {
	if sum, err := hex.DecodeString(etag); err == nil && len(sum) == md5.Size {
		return sum
	}
	return nil
}

// etagger works out the ETag that S3 gives to the bytes written to it.
type etagger struct {
	// parts has the sizes of those that have yet to end. It is empty for a file that was sent whole.
	parts  []int64
	filled int64
	part   hash.Hash
	sums   []byte // of the parts that have ended
}

func newETagger(parts []int64) *etagger { return &etagger{parts: parts, part: md5.New()} }

func (t *etagger) write(data []byte) {
	for len(t.parts) > 0 && t.parts[0]-t.filled <= int64(len(data)) {
		rest := t.parts[0] - t.filled
		t.part.Write(data[:rest])
		t.sums = t.part.Sum(t.sums)
		t.part.Reset()
		data, t.parts, t.filled = data[rest:], t.parts[1:], 0
	}
	t.part.Write(data)
	t.filled += int64(len(data))
}

func (t *etagger) etag() string {
	t.write(nil) // a last part may be empty
	if t.sums == nil {
		return hex.EncodeToString(t.part.Sum(nil))
	}
	return fmt.Sprintf("%x-%d", md5.Sum(t.sums), len(t.sums)/md5.Size)
}
