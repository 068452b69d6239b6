package mux

import (
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/proto/wire"
)

func sendAndEnd(conn net.Conn, frames []byte) {
	_, _ = conn.Write(frames) // the other end may have closed already
	_ = conn.(interface{ CloseWrite() error }).CloseWrite()
}

// Whatever a gateway sends, the server does not panic or hang, and its handler sees only what net/http would let through.
func FuzzAServersFrames(f *testing.F) {
	f.Add(append(getFrame(1, 0, "/b/k?a=b"), getFrame(2, muchLeft, "/")...))
	f.Add(header{kindReset, 1, 0, 0}.appendTo(header{kindCredit, 1, 0, 9}.appendTo(getFrame(1, 0, "/"))))
	f.Add(append(getFrame(1, 0, "/"), getFrame(1, 0, "/")...))
	f.Add(header{kindData, 1, maxData, 0}.appendTo(header{kind: kindPing}.appendTo(nil)))
	read, _ := readOf("seal", 1<<20).MarshalMsg(nil)
	f.Add(header{kindReceipt, 1, 0, gotBlob}.appendTo(append(header{kindHolder, 1, uint32(len(read)), 1 << 20}.appendTo(nil), read...)))
	head := appendLines(getFrame(1, 0, "/")[headerBytes:], http.Header{"Name": {"a\r\nb"}})
	f.Add(append(header{kindHTTP, 1, uint32(len(head)), 0}.appendTo(nil), head...))
	f.Fuzz(func(t *testing.T, frames []byte) {
		p := serve(t, false, func(w http.ResponseWriter, r *http.Request) {
			text := r.Method + r.RequestURI + r.Host
			for name, values := range r.Header {
				text += name + strings.Join(values, "")
			}
			if strings.ContainsAny(text, "\r\n\x00") || !Carries(r) {
				panic("the handler got " + text)
			}
			_, _ = w.Write(make([]byte, 2*baseCredit))
		})
		go sendAndEnd(p.near, frames)
		_, _ = io.Copy(io.Discard, p.near)
		if <-p.served == nil {
			t.Error("the connection has ended for no reason")
		}
	})
}

// Whatever a server sends, the call ends, and gives all its memory back.
func FuzzAGatewaysFrames(f *testing.F) {
	head := appendText(appendText(appendText(nil, "200"), contentLength), "2")
	answer := append(append(binary.BigEndian.AppendUint32(nil, uint32(len(head))), head...), "ok"...)
	f.Add(append(header{kindData, 1, uint32(len(answer)), 0}.appendTo(nil), answer...))
	f.Add(header{kindReset, 1, 0, 0}.appendTo(append(header{kindData, 1, uint32(len(answer)), muchLeft}.appendTo(nil), answer...)))
	f.Add(append(header{kindPass, 1, 1, 0}.appendTo(nil), 0x80))
	f.Add(append(header{kindData, 2, 1, 9}.appendTo(nil), 0x80))
	f.Add(header{kindData, 2, 9, 0}.appendTo(header{kind: kindGoAway}.appendTo(header{kind: kindPing}.appendTo(nil))))
	f.Fuzz(func(t *testing.T, frames []byte) {
		p := &pair{TB: t}
		var far net.Conn
		p.near, far = sockets(t, false)
		p.addClient(ample)
		go func() {
			_, _ = far.Read(make([]byte, 1<<10))
			sendAndEnd(far, frames)
		}()
		answered := make(chan struct{})
		go p.client.Ask(readOf("seal", 1), func(reply *wire.Reply, _ error) {
			reply.Release()
			close(answered)
		})
		_, _ = p.get("/") // any outcome will do
		<-answered
	})
}
