package mirror

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"os"

	"baton.example/baton/internal/ops/remote"
)

// inMemory is the size up to which a part waits in memory. A larger one waits in the state's directory.
const inMemory = 4 << 20

// part is some of a file, or all of it.
// Its MD5 was taken before it could rest on a disk, and the destination checks that.
type part struct {
	body remote.Payload
	md5  []byte
}

func (p part) digests() http.Header {
	return http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(p.md5)}}
}

// spool holds one part at a time, so that its upload can be repeated.
type spool struct {
	dir  string
	file *os.File
}

// next reads a part, which takes the place of the last one.
func (s *spool) next(from io.Reader, size int64) (_ part, err error) {
	hash := md5.New()
	from = io.TeeReader(from, hash)
	if size <= inMemory {
		data := make([]byte, size)
		_, err = io.ReadFull(from, data)
		return part{bytes.NewReader(data), hash.Sum(nil)}, err
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "part"); err != nil {
			return part{}, err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return part{}, err
		}
	}
	_, err = io.CopyN(io.NewOffsetWriter(s.file, 0), from, size)
	return part{io.NewSectionReader(s.file, 0, size), hash.Sum(nil)}, err
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // it has no name, and nobody reads it again
	}
}
