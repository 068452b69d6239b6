package s3

import (
	"bytes"
	"io"
	"net/http"
	"strconv"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/server/coord"
)

// hideTail makes a request whose body has an extension.TailHeader look like one without.
func (q *request) hideTail() error {
	if q.r.Header[extension.TailHeader] == nil {
		return nil
	}
	once := q.r.Method == http.MethodPut && q.r.Header[extension.OnceHeader] != nil
	tooShort := 0 <= q.r.ContentLength && q.r.ContentLength <= extension.TailBytes
	if tooShort || !once && q.r.Header[extension.TimeHeader] == nil {
		return invalidArgument(extension.TailHeader + " is for a PUT that has " + extension.OnceHeader +
			" or an upload that has " + extension.TimeHeader + ", with a body before its tail.")
	}
	r := q.r.Clone(q.r.Context()) // net/http goes by its own copy for what is left to read
	r.Header.Del(extension.TailHeader)
	whole := r.Body
	if r.ContentLength < 0 {
		body := &allButTail{from: whole}
		r.Body, q.tail = io.NopCloser(body), func() ([]byte, error) { return body.held, nil }
	} else {
		r.ContentLength -= extension.TailBytes
		r.Header.Set("Content-Length", strconv.FormatInt(r.ContentLength, 10))
		r.Body = io.NopCloser(io.LimitReader(whole, r.ContentLength))
		q.tail = func() ([]byte, error) {
			q.r.Body = whole
			return io.ReadAll(q)
		}
	}
	q.r = r
	return nil
}

// allButTail reads a body of unknown length, and always holds its last extension.TailBytes back.
type allButTail struct {
	from io.Reader
	held []byte
}

func (b *allButTail) Read(p []byte) (n int, err error) {
	p = p[:min(len(p), freeBytes)]
	for n == 0 && err == nil && len(p) > 0 {
		n, err = b.from.Read(p)
		b.held = append(b.held, p[:n]...)
		n = copy(p, b.held[:max(len(b.held)-extension.TailBytes, 0)])
		b.held = append(b.held[:0], b.held[n:]...)
	}
	return n, err
}

// readTail reads the tail, if there is one, once the body has been read. Its token or date replaces the request's.
func (q *request) readTail(once *coord.Reservation) error {
	if q.tail == nil {
		return nil
	}
	if _, err := io.Copy(io.Discard, q); err != nil {
		return readFailure(err)
	}
	tail, err := q.tail()
	if err != nil {
		return readFailure(err)
	}
	q.tail = nil
	token := bytes.TrimRight(tail, " ")
	if len(token) == 0 {
		return nil
	}
	if sent, ok := q.localTime(string(token)); ok && q.dated != nil {
		q.dated.sent.Store(&sent)
		return nil
	}
	q.r.Header.Set(extension.ReservationHeader, string(token))
	newer, err := q.reservation()
	if err != nil {
		return err
	}
	if once == nil || newer.Bucket != once.Bucket {
		return coord.ErrReservationExpired
	}
	*once = *newer
	return nil
}
