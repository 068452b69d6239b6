package remote

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	// silence is how long a connection may move no byte in either direction.
	silence  = time.Minute
	dialWait = 10 * time.Second
	// idleConnections to one endpoint are kept, which is more than a command has transfers.
	idleConnections = 1024
	// bufferBytes holds the headers and a small file, which then take one system call.
	bufferBytes = 16 << 10
	// writeBytes bounds one write, which must end within silence on a slow link too.
	writeBytes = 512 << 10
)

func newTransport(trust *tls.Config) *http.Transport {
	return &http.Transport{
		TLSClientConfig: trust, DialContext: dial, DisableCompression: true,
		MaxIdleConnsPerHost: idleConnections, ReadBufferSize: bufferBytes, WriteBufferSize: bufferBytes,
	}
}

// watched is a connection that fails once it is silent. A timeout of the whole call would cut a long transfer.
type watched struct{ net.Conn }

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialWait}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return watched{conn}, nil
}

func (c watched) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silence)) // if this fails, so does the read
	return c.Conn.Read(p)
}

func (c watched) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		_ = c.SetDeadline(time.Now().Add(silence))
		var n int
		n, err = c.Conn.Write(p[written:min(written+writeBytes, len(p))])
		written += n
	}
	return written, err
}

// ReadFrom sends a body that is in memory from where it is. net/http would copy it, 32 KiB at a time.
func (c watched) ReadFrom(body io.Reader) (int64, error) {
	if limited, ok := body.(*io.LimitedReader); ok {
		if inMemory, ok := limited.R.(*bytes.Reader); ok && int64(inMemory.Len()) == limited.N {
			return inMemory.WriteTo(c)
		}
	}
	return io.Copy(struct{ io.Writer }{c}, body)
}
