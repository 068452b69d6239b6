package mux

import (
	"bufio"
	"context"
	"encoding/binary"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"unsafe"

	"golang.org/x/net/http/httpguts"
)

// serve runs the host's handler. Whatever goes wrong, the gateway sees the answer break off.
// A panic ends only its call, as under net/http. Otherwise a gateway's attempts at one bad request would end a server each.
func (s *stream) serve() {
	defer s.release()
	defer func() {
		if cause := recover(); cause != nil {
			s.session.Server.ErrorLog.Printf("panic serving %s: %v\n%s", s.session.remote, cause, debug.Stack())
		}
	}()
	if s.kind == kindHolder {
		s.serveHolder()
	} else {
		s.serveHTTP()
	}
}

func (s *stream) serveHTTP() {
	server := s.session.server
	conn := server.corks.Wrap(s)
	ctx, done, ok := s.session.Admit(s.ctx, conn)
	if !ok {
		s.reset(refused)
		return
	}
	defer done()
	r, err := s.request(ctx)
	if err != nil || !Carries(r) {
		return
	}
	w := &responseWriter{stream: s, method: r.Method, header: make(http.Header, 16), out: server.writers.Get().(*bufio.Writer)}
	w.out.Reset(conn)
	s.session.Server.Handler.ServeHTTP(w, r)
	w.finish()
	w.out.Reset(nil)
	server.writers.Put(w.out)
}

// request refuses what net/http would, so that no handler meets anything new.
func (s *stream) request(ctx context.Context) (_ *http.Request, err error) {
	head := headReader{rest: unsafe.String(unsafe.SliceData(s.message), len(s.message))}
	r := http.Request{
		Method: head.text(), RequestURI: head.text(), Host: head.text(), Body: http.NoBody,
		Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, RemoteAddr: s.session.remote, TLS: s.session.tls,
	}
	if r.Header, err = head.lines(httpguts.ValidHeaderFieldValue); err != nil {
		return nil, err
	}
	if r.URL, err = url.ParseRequestURI(r.RequestURI); err != nil {
		return nil, err
	}
	if !httpguts.ValidHostHeader(r.Host) {
		return nil, errMalformedHead
	}
	return r.WithContext(ctx), nil
}

// responseWriter is an http.ResponseWriter. Like net/http's, it holds a small answer back until the handler returns.
type responseWriter struct {
	stream *stream
	method string
	header http.Header
	out    *bufio.Writer
	status int
	begun  bool
	room   int64 // how much more body there may be, or -1
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) {
	if w.status == 0 && status >= http.StatusOK {
		w.status = status
	}
}

// begin writes the head, unless that has been done.
func (w *responseWriter) begin() {
	if w.begun {
		return
	}
	w.WriteHeader(http.StatusOK)
	w.begun, w.room = true, announced(w.header)
	head := appendText(append(w.out.AvailableBuffer(), 0, 0, 0, 0), strconv.Itoa(w.status))
	head = appendLines(head, w.header)
	if w.room >= 0 {
		head = appendText(appendText(head, contentLength), w.header[contentLength][0])
	}
	binary.BigEndian.PutUint32(head, uint32(len(head)-4))
	if !hasBody(w.method, w.status) || w.stream.onlyPass {
		w.room = 0
	}
	if w.room == 0 || w.room > 0 && !w.stream.passed {
		w.stream.left = int64(len(head)) + w.room // so the frame with the last byte ends the call
	}
	_, _ = w.out.Write(head) // the next write or flush reports a failure
}

func (w *responseWriter) Write(p []byte) (int, error) {
	w.begin()
	switch {
	case !hasBody(w.method, w.status):
		return len(p), nil
	case w.room >= 0 && int64(len(p)) > w.room:
		return 0, http.ErrContentLength
	case w.room >= 0:
		w.room -= int64(len(p))
	}
	return w.out.Write(p)
}

// FlushError is for an http.ResponseController.
func (w *responseWriter) FlushError() error {
	w.begin()
	return w.out.Flush()
}

// finish follows the handler.
func (w *responseWriter) finish() {
	if !w.begun && w.header[contentLength] == nil && hasBody(w.method, w.status) {
		w.header[contentLength] = []string{"0"}
	}
	if w.FlushError() == nil {
		w.stream.finish()
	}
}
