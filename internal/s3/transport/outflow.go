package transport

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"baton.example/baton/internal/proto/mux"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/sys/cork"
)

const (
	// HoldFor is how long a download waits for its client to take a blob that it has in memory, and holdContended if others
	// are waiting for memory. What the socket has not taken by then goes to the spool.
	HoldFor       = 100 * time.Millisecond
	holdContended = 2 * time.Millisecond
	// trialBlobs is how many blobs in a row a slow client must take at once to count as quick again.
	// The socket's buffer can take a few for any client.
	trialBlobs = 8
)

// outflow sends a file. It is a blob.PassSink.
//
// A download starts with one blob's memory from the quick budget, and takes more to read ahead if nobody is waiting for it.
// When its client falls behind, the blobs in hand go to the spool, and it gives the memory back before it waits.
// From then on it fetches one blob at a time, on the slow budget.
type outflow struct {
	x       *Exchange
	socket  *cork.Conn
	memory  *budget.Share
	left    int64 // the bytes not yet written
	backlog backlog
	trial   int // the blobs that the client has yet to take at once; zero while it counts as quick
	// passed has the sizes of the blobs whose passes have no receipt yet.
	passed []int64
}

// AdmitDownload waits for the memory of the first blob of so many bytes, which goes to SendBody.
func (x *Exchange) AdmitDownload(length int64) (budget.Share, error) {
	return x.port.downloads.quick.Admit(x.R.Context(), x.Bucket, min(length, record.MaxBlobSize))
}

// SendBody writes a whole response body, and may swap its memory for other memory.
func (x *Exchange) SendBody(body blob.Stream, length int64, memory *budget.Share) (int64, error) {
	socket, ok := x.socket().(*cork.Conn)
	if !ok {
		return body.SendTo(blob.Into(x))
	}
	if memory.Bytes() == 0 { // it is too small to count
		if err := x.awaitFirstRoom(); err != nil {
			return 0, err
		}
		socket.Cork()
		n, err := body.SendTo(blob.Into(x))
		return n, errors.Join(err, http.NewResponseController(x.w).Flush(), socket.Uncork())
	}
	o := &outflow{x: x, socket: socket, memory: memory, left: length}
	o.backlog = x.newBacklog(socket)
	if x.Pace != nil && length > x.Pace.Room() {
		o.backlog.paced = x
	}
	defer o.backlog.spooled.Reset()
	socket.CorkInto(&o.backlog)
	n, err := body.SendTo(o)
	if err := errors.Join(err, http.NewResponseController(x.w).Flush(), socket.Uncork()); err != nil {
		return n, err
	}
	memory.Release()
	return n, o.backlog.drain()
}

func (o *outflow) Write(p []byte) (int, error) {
	n, err := o.WriteParts([][]byte{p})
	return int(n), err
}

// WriteParts implements blob.PartsWriter. Without TLS, a header and a blob leave in one system call, uncopied.
func (o *outflow) WriteParts(parts [][]byte) (int64, error) {
	hold := HoldFor
	if o.trial > 0 || o.x.port.downloads.quick.Contended() {
		hold = holdContended
	}
	o.backlog.deadline = time.Now().Add(hold)
	n, err := o.socket.WriteThrough(o.x.w, parts)
	o.x.Sent += n
	o.left -= n
	o.x.owe(admission.OfBytes(n))
	if o.left > 0 {
		o.x.Spend(0)
	}
	return n, err
}

// KeepingUp reports whether the download has the memory to read ahead, and a client that makes that worthwhile.
func (o *outflow) KeepingUp() bool {
	return o.quick() && o.memory.TryReadAhead(o.left-o.memory.Bytes())
}

func (o *outflow) quick() bool { return o.trial == 0 && o.backlog.spooled.Len() == 0 }

// CatchUp waits until a slow client has taken all that was spooled, and then reserves memory for one blob. While it waits it
// holds no memory, not even the cork's buffer.
func (o *outflow) CatchUp() error {
	if o.quick() {
		return nil
	}
	defer o.socket.CorkInto(&o.backlog)
	if err := o.socket.Uncork(); err != nil {
		return err
	}
	o.memory.Release()
	if o.backlog.spooled.Len() > 0 {
		o.trial = trialBlobs
	} else {
		o.trial--
	}
	err := o.backlog.drain()
	if err != nil {
		return err
	}
	from := o.x.port.downloads.slow
	if o.trial == 0 {
		from = o.x.port.downloads.quick
	}
	*o.memory, err = from.Await(o.x.R.Context(), o.x.Bucket, record.MaxBlobSize)
	return err
}

// Pass counts the blob as sent, since the gateway can read it from now on.
func (o *outflow) Pass(p *wire.Pass, only bool) {
	o.backlog.pacePass(p.Blob.Size)
	o.socket.Conn.(mux.PassStream).Pass(p, only)
	o.passed = append(o.passed, p.Blob.Size)
	o.x.Sent += p.Blob.Size
	o.left -= p.Blob.Size
	o.x.owe(admission.OfBytes(p.Blob.Size))
}

// Receipt waits for the gateway's client, and so holds no memory.
func (o *outflow) Receipt() (got bool, err error) {
	o.trial = 1 // so that CatchUp takes memory again
	defer o.socket.CorkInto(&o.backlog)
	err = errors.Join(http.NewResponseController(o.x.w).Flush(), o.socket.Uncork())
	o.memory.Release()
	if err := cmp.Or(err, o.backlog.drain()); err != nil {
		return false, err
	}
	o.x.Spend(0)
	if got, err = o.socket.Conn.(mux.PassStream).Receipt(o.backlog.idle * record.MaxBlobSize / writeStep); got || err != nil {
		o.passed = o.passed[1:]
		return got, err
	}
	for _, size := range o.passed { // these will be counted as they are sent
		o.x.Sent -= size
		o.left += size
	}
	return false, nil
}
