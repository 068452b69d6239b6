package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/gateway/direct"
	"baton.example/baton/internal/proto/mux"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

// holderDialWait is how long a read waits for a connection to a holder. Reads do not wait for it again until it has answered.
const holderDialWait = 250 * time.Millisecond

var errNoConnection = errors.New("the holder has no shared connection")

// download is RoundTrip on a shared connection. It takes passes only for a first attempt, so that a hedge gets round
// holders which this gateway alone cannot reach, and only once the client knows its cluster.
func (s *Shared) download(connection *mux.Client, r *http.Request) (*http.Response, error) {
	budget, cluster := client.BudgetOf(r), r.Header.Get(extension.ClusterHeader)
	if budget == nil || cluster == "" || !s.holders.TakesPasses() {
		return connection.RoundTrip(r)
	}
	response, passes, err := connection.Download(r)
	if passes == nil {
		return response, err
	}
	body := &passedBody{shared: s, Passes: passes, budget: budget, scheme: r.URL.Scheme, cluster: cluster, left: response.ContentLength}
	if err = body.open(r.Context()); err == nil {
		response.Body = body
		return response, nil
	}
	_ = body.Close()
	if !errors.Is(err, direct.ErrRepeat) {
		return nil, err
	}
	s.repeats.Add(1)
	return connection.RoundTrip(r)
}

// passedBody is the body of an answer that has passes, with their blobs in their places. It is a direct.Call and a client.Lender.
type passedBody struct {
	*mux.Passes
	shared          *Shared
	budget          *client.Budget
	scheme, cluster string
	unwatch         func() bool

	mu    sync.Mutex // a body may be closed while it is read
	blobs *direct.Download
	// left is how much of the body has yet to be lent. The first head bytes of that come from the server.
	left, head int64
	inHand     buffer.List
	// unread is what Read has left of a loan, which release ends.
	unread  []byte
	release func()
}

// open returns once the first bytes are in hand, here or at the server.
func (b *passedBody) open(ctx context.Context) error {
	first, err := b.NextPass(true)
	if err != nil {
		return err
	}
	b.head = first.Offset
	b.blobs, err = b.shared.holders.Open(b, first)
	b.unwatch = context.AfterFunc(ctx, b.blobs.Interrupt)
	if err == nil && b.head == 0 {
		b.inHand, err = b.blobs.Next()
	}
	return err
}

func (b *passedBody) Lend(room int) ([]byte, func(), error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if unread, release := b.unread, b.release; len(unread) > 0 { // a download that moves reads up to its place first
		b.unread, b.release = nil, nil
		return unread, release, nil
	}
	return b.lend(room)
}

func (b *passedBody) lend(room int) (bytes []byte, release func(), err error) {
	if b.left == 0 {
		return nil, nil, io.EOF
	}
	if b.head <= 0 && len(b.inHand) == 0 {
		if b.inHand, err = b.blobs.Next(); err != nil {
			return nil, nil, err
		}
	}
	if len(b.inHand) == 0 {
		if bytes, release, err = b.Passes.Lend(room); errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		b.head, b.left = b.head-int64(len(bytes)), b.left-int64(len(bytes))
		return bytes, release, err
	}
	part, size := b.inHand[0], int64(b.inHand[0].Len())
	b.inHand, b.left = b.inHand[1:], b.left-size
	b.shared.direct.Add(size)
	return part.Bytes(), func() {
		part.Release()
		b.Repay(size)
	}, nil
}

func (b *passedBody) Read(p []byte) (_ int, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.unread) == 0 {
		b.endLoan()
		b.unread, b.release, err = b.lend(len(p))
	}
	n := copy(p, b.unread)
	b.unread = b.unread[n:]
	return n, err
}

func (b *passedBody) endLoan() {
	if b.release != nil {
		b.release()
	}
	b.unread, b.release = nil, nil
}

func (b *passedBody) Close() error {
	_ = b.Passes.Close()
	if b.blobs == nil {
		return nil
	}
	b.unwatch()
	b.blobs.Interrupt()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.blobs.Close()
	b.endLoan()
	b.Repay(int64(b.inHand.Len()))
	b.inHand.Release()
	b.inHand = nil
	return nil
}

func (b *passedBody) Borrow(bytes int64, needed bool) bool {
	lent := b.shared.memory.Borrow(bytes, needed)
	if lent {
		b.budget.Earn(bytes)
	}
	return lent
}

func (b *passedBody) Repay(bytes int64)                    { b.shared.memory.Repay(bytes) }
func (b *passedBody) Hedge(bytes int64, doubted bool) bool { return b.budget.Hedge(bytes, doubted) }

// Ask keeps to the scheme of the GET, so that no server can take a gateway off TLS.
func (b *passedBody) Ask(endpoint string, call *wire.HolderCall, mayDial bool, done func(*wire.Reply, error)) {
	to, err := url.Parse(endpoint)
	if err != nil || to.Scheme != b.scheme {
		done(nil, errNoConnection)
		return
	}
	switch connection, dial := b.shared.pick(to, b.cluster); {
	case connection != nil:
		connection.Ask(call, done)
	case dial == nil || !mayDial:
		done(nil, errNoConnection)
	default:
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), holderDialWait)
			defer cancel()
			if connection, _ := b.shared.connect(ctx, to, b.cluster); connection != nil {
				connection.Ask(call, done)
			} else {
				done(nil, errNoConnection)
			}
		}()
	}
}
