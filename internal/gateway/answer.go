package gateway

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/cork"
	"baton.example/baton/internal/sys/turns"
)

const (
	// writeStep is how much of an answer a client must take within each idleWait.
	writeStep = 512 << 10
	// streamBytes is the buffer of a download that is streamed, if the budget has room for it.
	streamBytes = 256 << 10
)

// Write writes the answer's body. It fails if the client stops taking it.
func (x *exchange) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int64
		n, err = x.writeStep([][]byte{p[written:min(written+writeStep, len(p))]})
		written += int(n)
	}
	return written, err
}

// WriteParts is for a body that is in memory. The shards of a small file leave in one system call.
func (x *exchange) WriteParts(parts [][]byte) (int64, error) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size <= writeStep {
		return x.writeStep(parts)
	}
	return (*net.Buffers)(&parts).WriteTo(x)
}

func (x *exchange) writeStep(parts [][]byte) (int64, error) {
	socket := arrival.Socket(x.conn).(*cork.Conn)
	socket.Cork()
	x.allowWrite()
	n, err := socket.WriteThrough(x.w, parts)
	x.sent.Add(float64(n))
	return n, errors.Join(err, socket.Uncork())
}

// allowWrite is short with a stranger, whose answers are small. It could otherwise hold its connection by not reading.
func (x *exchange) allowWrite() {
	wait := strangersWait
	if x.known {
		wait = idleWait
	}
	_ = x.conn.SetWriteDeadline(time.Now().Add(wait))
}

func (x *exchange) respond(status int) {
	if x.bodyUnread() {
		_ = http.NewResponseController(x.w).EnableFullDuplex() // HTTP/1 always can
		// The rest may be long, or never come. Otherwise the connection stays, so that overload causes no handshakes.
		if x.r.ContentLength < 0 || x.r.ContentLength > MaxKept || x.expectsContinue {
			x.w.Header().Set("Connection", "close")
		}
	}
	x.answers.WithLabelValues(strconv.Itoa(status)).Inc()
	x.allowWrite()
	x.w.WriteHeader(status)
}

// relay passes a server's response on.
func (x *exchange) relay(response *http.Response) {
	if x.begun {
		x.endEarlyAnswer(response)
		return
	}
	// A server shows a bucket's stamp only to a caller who may use the bucket.
	x.known = x.known || response.Header[extension.StampHeader] != nil || response.ContentLength > extension.LeadBytes
	copyHeader(x.w.Header(), response.Header)
	x.respond(response.StatusCode)
	if err := x.copyBody(response); err != nil {
		x.hangUp()
	}
}

func (x *exchange) copyBody(response *http.Response) error {
	if held, ok := response.Body.(io.WriterTo); ok {
		_, err := held.WriteTo(x)
		return err
	}
	size := extension.LeadBytes
	if response.ContentLength > extension.LeadBytes && x.r.Method != http.MethodHead && x.share.take(streamBytes) {
		size = streamBytes
	}
	if lender, ok := response.Body.(client.Lender); ok {
		if err := x.passOn(lender, size); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	through := x.buffers.Get(size)
	defer through.Release()
	_, err := io.CopyBuffer(x, response.Body, through.Bytes())
	return err
}

// passOn is io.Copy with no copy.
func (x *exchange) passOn(from client.Lender, room int) error {
	for {
		bytes, release, err := from.Lend(room)
		if err == io.EOF { //nolint:errorlint // a reader returns exactly this, and wraps it if it ends early
			return nil
		} else if err != nil {
			return err
		}
		_, err = x.Write(bytes)
		release()
		if err != nil {
			return err
		}
	}
}

// KeepWaiting does as a server does for a long copy: it sends status 200 and the XML declaration, and then spaces.
func (x *exchange) KeepWaiting(header http.Header) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.answered || !x.begun && x.holdsStatus(header) {
		return
	}
	beat := " "
	if !x.begun {
		x.begun, beat = true, xml.Header
		copyHeader(x.w.Header(), header)
		x.respond(http.StatusOK)
	}
	_, _ = io.WriteString(x, beat) // a failure cancels the request
	_ = http.NewResponseController(x.w).Flush()
}

// holdsStatus reports whether a copy's client should still wait for the real header, which will have its version ids.
func (x *exchange) holdsStatus(early http.Header) bool {
	if x.firstBeat.IsZero() {
		x.firstBeat = time.Now()
	}
	hold, _ := time.ParseDuration(early.Get(extension.HoldHeader)) // zero if there is none
	return time.Since(x.firstBeat) < hold && !extension.ReadsTrailers(x.r.Header)
}

func (x *exchange) stopWaiting() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.answered = true
}

// endEarlyAnswer hangs up on a copy that has failed, since some clients take any whole answer of status 200 for success.
func (x *exchange) endEarlyAnswer(response *http.Response) {
	document, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		x.hangUp()
		return
	}
	_, _ = x.Write(bytes.TrimPrefix(document, []byte(xml.Header))) // if the client has gone, there is nobody to tell
	if extension.ReadsTrailers(x.r.Header) {
		for name, values := range response.Trailer {
			x.w.Header()[http.TrailerPrefix+name] = values
		}
	}
}

// hangUp breaks the connection, which is the only way left to say that an answer has failed once its status is sent.
func (x *exchange) hangUp() {
	_ = http.NewResponseController(x.w).Flush()
	_ = arrival.Socket(x.conn).Close()
}

// fail answers as a server would: 500 says that something may have changed, and any other status that nothing has.
func (x *exchange) fail(err error) {
	overloaded := errors.Is(err, turns.ErrRefused)
	if x.r.Context().Err() == nil && !x.bodyBroke() && !errors.Is(err, errLeft) && !overloaded {
		x.options.Log.Warn("no server answered", "method", x.r.Method, "error", err)
	}
	switch {
	case x.begun:
		x.hangUp()
	case overloaded:
		extension.SayOverloaded(x.w.Header().Set)
		x.refuse(http.StatusServiceUnavailable, "SlowDown", "The servers are overloaded, so the gateway did not send this request.")
	case errors.Is(err, client.ErrIndeterminate):
		x.refuse(http.StatusInternalServerError, "InternalError", "The write may or may not have taken effect.")
	case x.bodyBroke():
		x.refuse(http.StatusBadRequest, "IncompleteBody", "The request's body broke off. Nothing has changed.")
	default:
		x.refuse(http.StatusServiceUnavailable, "ServiceUnavailable", "No server could serve this. Nothing has changed.")
	}
}

func (x *exchange) refuse(status int, code, message string) {
	document, _ := xml.Marshal(struct { // a struct of strings always marshals
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}{Code: code, Message: message})
	x.w.Header().Set("Content-Type", "application/xml")
	x.w.Header().Set("Content-Length", strconv.Itoa(len(document)))
	x.respond(status)
	_, _ = x.Write(document) // if the client has gone, there is nobody to tell
}
