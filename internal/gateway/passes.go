package gateway

import (
	"context"
	"errors"
	"io"
	"math"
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
	body := &passedBody{shared: s, budget: budget, scheme: r.URL.Scheme, cluster: cluster}
	body.blobs = s.holders.Open(body)
	response, passes, err := connection.Download(r, body.blobs.Expect)
	if passes == nil {
		body.blobs.Close()
		return response, err
	}
	body.Passes, body.left = passes, response.ContentLength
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
	// left is how much of the body has yet to be taken. The first head bytes of that come from the server.
	left, head int64
	inHand     buffer.List
}

// open returns once the first bytes are in hand, here or at the server.
func (b *passedBody) open(ctx context.Context) error {
	b.unwatch = context.AfterFunc(ctx, b.blobs.Interrupt)
	first, err := b.NextPass(true)
	if err != nil {
		return err
	}
	b.head = first.Offset
	if b.blobs.Begin(first) {
		b.shared.early.Add(1)
	}
	if b.head == 0 {
		b.inHand, err = b.blobs.Next()
	}
	return err
}

func (b *passedBody) Lend(room int) (bytes []byte, release func(), err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	part, err := b.take(math.MaxInt)
	if err != nil {
		return nil, nil, err
	} else if part.Len() > 0 {
		return part.Bytes(), func() { b.giveBack(part) }, nil
	}
	bytes, release, err = b.Passes.Lend(room)
	return bytes, release, b.relayed(len(bytes), err)
}

func (b *passedBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	part, err := b.take(len(p))
	if err != nil || len(p) == 0 {
		return 0, err
	} else if part.Len() > 0 {
		defer b.giveBack(part)
		return copy(p, part.Bytes()), nil
	}
	n, err := b.Passes.Read(p)
	return n, b.relayed(n, err)
}

// take returns up to so many of the next bytes, or none if they come from the server.
func (b *passedBody) take(most int) (part buffer.Buffer, err error) {
	if b.left == 0 {
		return part, io.EOF
	}
	if b.head <= 0 && len(b.inHand) == 0 {
		b.inHand, err = b.blobs.Next()
	}
	if len(b.inHand) == 0 || most == 0 {
		return part, err
	}
	if part = b.inHand[0]; most < part.Len() {
		part, b.inHand[0] = part.Slice(0, most).Share(), part.Slice(most, part.Len())
	} else {
		b.inHand = b.inHand[1:]
	}
	b.left -= int64(part.Len())
	b.shared.direct.Add(int64(part.Len()))
	return part, nil
}

func (b *passedBody) giveBack(part buffer.Buffer) {
	part.Release()
	b.Repay(int64(part.Len()))
}

// relayed follows each read from the server.
func (b *passedBody) relayed(n int, err error) error {
	b.head, b.left = b.head-int64(n), b.left-int64(n)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (b *passedBody) Close() error {
	_ = b.Passes.Close()
	b.unwatch()
	b.blobs.Interrupt()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.blobs.Close()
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

func (b *passedBody) Grace() time.Duration                 { return b.shared.own.Grace() }
func (b *passedBody) Repay(bytes int64)                    { b.shared.memory.Repay(bytes) }
func (b *passedBody) Hedge(bytes int64, doubted bool) bool { return b.budget.Hedge(bytes, doubted) }

// Ask keeps to the scheme of the GET, so that no server can take a gateway off TLS.
func (b *passedBody) Ask(endpoint string, call *wire.HolderCall, mayDial bool, done func(*wire.Reply, error)) {
	to, err := url.Parse(endpoint)
	if err != nil || to.Scheme != b.scheme {
		done(nil, errNoConnection)
		return
	}
	switch connection, dial := b.shared.pick(forCalls(to), b.cluster); {
	case connection != nil:
		connection.Ask(call, done)
	case dial == nil || !mayDial:
		done(nil, errNoConnection)
	default:
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), holderDialWait+b.Grace())
			defer cancel()
			if connection, _ := b.shared.connect(ctx, to, b.cluster); connection != nil {
				connection.Ask(call, done)
			} else {
				done(nil, errNoConnection)
			}
		}()
	}
}
