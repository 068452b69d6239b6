package client

import (
	"errors"
	"io"
	"net/http"
)

// Lender is a response's body that has its bytes in memory already, so that a proxy need not copy them.
// A Transport may return one, and the body of a download from Forward is one.
type Lender interface {
	// Lend is Read for a caller that has room for so many bytes. It may return more, which are valid until release.
	// It returns bytes or an error, and never both. After errors.ErrUnsupported the rest can still be read.
	Lend(room int) (bytes []byte, release func(), _ error)
}

// firstFrame is the size up to which a Lender has a body together with its head.
const firstFrame = 16 << 10

type ownConnectionKey struct{}

// NeedsOwnConnection reports whether a Transport must send a request over a connection that carries no other.
func NeedsOwnConnection(r *http.Request) bool { return r.Context().Value(ownConnectionKey{}) != nil }

// needsSocket reports whether a small download that has found no memory must be asked for again. A Lender takes its bytes
// only as they are read, so the rest would be lost with the server if the file is replaced. A socket takes them ahead.
func (k *call) needsSocket(response *http.Response) bool {
	_, lent := response.Body.(Lender)
	return lent && k.downloads && k.bringsFile(response) && firstFrame < response.ContentLength && response.ContentLength <= smallDownload
}

// borrow is hold for a Lender.
func borrow(from Lender, size int) (io.ReadCloser, error) {
	held := new(heldBody)
	for size > 0 {
		bytes, release, err := from.Lend(size)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, errors.Join(err, held.Close())
		}
		held.rest, held.loans, size = append(held.rest, bytes), append(held.loans, release), size-len(bytes)
	}
	return held, nil
}

// Lend implements Lender, for as long as the download's source does.
func (d *download) Lend(room int) (bytes []byte, release func(), err error) {
	_, err = d.advance(func(source *responseBody) (_ int, err error) {
		lender, ok := source.ReadCloser.(Lender)
		if ok {
			bytes, release, err = lender.Lend(room)
		}
		return len(bytes), err
	})
	if err == nil && release == nil {
		err = errors.ErrUnsupported
	}
	return bytes, release, err
}
