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
	if q.r.Method != http.MethodPut || q.r.ContentLength <= extension.TailBytes || q.r.Header[extension.OnceHeader] == nil {
		return invalidArgument(extension.TailHeader + " is for a PUT that has " + extension.OnceHeader + ", and a body before its tail.")
	}
	r := q.r.Clone(q.r.Context()) // net/http goes by its own copy for what is left to read
	r.ContentLength -= extension.TailBytes
	r.Header.Del(extension.TailHeader)
	r.Header.Set("Content-Length", strconv.FormatInt(r.ContentLength, 10))
	q.beforeTail = &io.LimitedReader{R: r.Body, N: r.ContentLength}
	r.Body = io.NopCloser(q.beforeTail)
	q.r = r
	return nil
}

// readTail reads the tail, if there is one, once the body has been read. Its token takes the place of the request's.
func (q *request) readTail(once *coord.Reservation) error {
	if q.beforeTail == nil {
		return nil
	}
	if _, err := io.Copy(io.Discard, q); err != nil {
		return readFailure(err)
	}
	var tail [extension.TailBytes]byte
	q.beforeTail.N = int64(len(tail))
	if _, err := io.ReadFull(q, tail[:]); err != nil {
		return readFailure(err)
	}
	token := bytes.TrimRight(tail[:], " ")
	if len(token) == 0 {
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
