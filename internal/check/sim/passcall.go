package sim

import (
	"errors"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/gateway/direct"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3/ext"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

var errRefused = errors.New("the server has no file to send")

// passedDownload is a client's GET through the gateway.
type passedDownload struct {
	*gateway
	call  *call
	whole bool
	pause func()

	got             verifier
	answered, ended bool
	err             error
}

// passCall is one attempt at that. It is a direct.Call to the gateway, and a blob.PassSink and a blob.Sealer to the server.
type passCall struct {
	*gateway
	near, far *world.Process
	sealer    *ext.Passes

	// The server sets these, and then opened. It closes the call when it has no more to say.
	file                    record.Record
	offset, length          int64
	opened, closed, hasLeft bool
	passes                  []*wire.Pass
	early                   *wire.Pass
	bytes                   [][]byte
	receipts                []bool
	unreceipted             int
	nearNotice, farNotice   env.Signal
}

// serve is the server's end.
func (c *passCall) serve(co *session, k *key, whole bool, sealer blob.Sealer) {
	defer c.nearNotice.Notify()
	defer func() { c.closed = true }()
	read := object.Read{Bucket: k.Bucket, Key: k.Name, ToOpen: true, Sealer: sealer}
	if whole && sealer != nil {
		read.Early = c
	}
	file, err := co.Read(read)
	var body blob.Stream
	for again := err == nil; again; again = errors.Is(err, object.ErrReread) {
		c.offset, c.length = 0, file.Size
		if !whole {
			c.offset = c.Int64N(min(file.Size, record.MaxBlobSize) + 1)
			c.length = file.Size - c.offset - c.Int64N(min(file.Size-c.offset, record.MaxBlobSize/2)+1)
		}
		body, err = file.Open(c.offset, c.length, false)
	}
	if err == nil && body != nil {
		c.file, c.opened = file.Record, true
		_, _ = body.SendTo(c) // the gateway sees it break off
	}
}

func (c *passCall) Seal(b record.Blob, bucket record.BucketID) string {
	seal := c.sealer.Seal(b, bucket)
	c.issued[seal], c.seals = issuedPass{b, c.sealer.Gateway, c.sealer.Now()}, append(c.seals, seal)
	return seal
}

// Pass holds the server to rules G2 and G3.
func (c *passCall) Pass(p *wire.Pass, _ bool) {
	c.unreceipted++
	if c.unreceipted > 3 {
		c.failf(Access, "a download has %d passes ahead", c.unreceipted)
	}
	if p.Offset+p.Blob.Size > c.length {
		c.failf(Access, "a range of %d bytes has a pass for %d from %d", c.length, p.Blob.Size, p.Offset)
	}
	c.passes = append(c.passes, p)
	c.nearNotice.Notify()
}

func (c *passCall) PassEarly(p *wire.Pass) {
	c.early = p
	c.nearNotice.Notify()
}

func (c *passCall) Write(p []byte) (int, error) {
	c.bytes = append(c.bytes, slices.Clone(p))
	c.nearNotice.Notify()
	return len(p), nil
}

func (c *passCall) KeepingUp() bool { return true }
func (c *passCall) CatchUp() error  { return nil }

// Receipt is the server's, which waits.
func (c *passCall) Receipt() (got bool, _ error) {
	for len(c.receipts) == 0 {
		if c.hasLeft || c.near.Dead() {
			return false, world.ErrReset
		}
		c.farNotice.Wait(retryAfter)
	}
	got, c.receipts = c.receipts[0], c.receipts[1:]
	c.unreceipted--
	return got, nil
}

// nearEnd is the gateway's view of a passCall.
type nearEnd struct{ *passCall }

// await reports false if the call ends before something holds.
func (c nearEnd) await(holds func() bool) bool {
	for !holds() && !c.closed && !c.far.Dead() {
		c.nearNotice.Wait(retryAfter)
	}
	return holds()
}

func (c nearEnd) NextPass(wait bool) (p *wire.Pass, _ error) {
	if !wait && len(c.passes) == 0 {
		return nil, nil
	} else if !c.await(func() bool { return len(c.passes) > 0 }) {
		return nil, io.ErrUnexpectedEOF
	}
	p, c.passes = c.passes[0], c.passes[1:]
	return p, nil
}

func (c nearEnd) Receipt(got bool) {
	c.reachIf(passGivenUp, !got)
	c.receipts = append(c.receipts, got)
	c.farNotice.Notify()
}

func (c nearEnd) Ask(endpoint string, call *wire.HolderCall, _ bool, done func(*wire.Reply, error)) {
	c.ask(c.nodeNamed(endpoint), ownKey, call, done)
}

func (c nearEnd) Borrow(bytes int64, needed bool) bool {
	if !needed && c.Chance(c.pStingy) {
		return false
	}
	c.lent += bytes
	return true
}

func (c nearEnd) Repay(bytes int64)      { c.lent -= bytes }
func (c nearEnd) Hedge(int64, bool) bool { return !c.Chance(c.pStingy) }
func (c nearEnd) Grace() time.Duration   { return 0 }

// attempt puts the body together, as package gateway does.
func (d *passedDownload) attempt(n *node, takesPasses bool) (err error) {
	if !n.serving() {
		return errRefused
	}
	c := nearEnd{&passCall{
		gateway: d.gateway, near: d.process, far: n.process, sealer: d.passesOf(n, ownKey),
		nearNotice: d.process.NewSignal(), farNotice: n.process.NewSignal(),
	}}
	defer func() { c.hasLeft = true }()
	var sealer blob.Sealer
	if takesPasses {
		sealer = c.passCall
	}
	d.on(n, func(co *session) { c.serve(co, d.call.key, d.whole, sealer) })
	blobs := d.holders.Open(c)
	defer blobs.Close()
	if c.await(func() bool { return c.opened || c.early != nil }) && c.early != nil {
		blobs.Expect(c.early)
	}
	if !c.await(func() bool { return c.opened }) {
		return errRefused
	}
	d.got = verifier{value: d.contentOf(d.valueOf(&c.file)), offset: c.offset}
	if first, _ := c.NextPass(false); first != nil {
		if err := d.readByPasses(c, blobs, first); err != nil {
			return err
		}
	}
	return d.relay(c, c.length)
}

func (d *passedDownload) readByPasses(c nearEnd, blobs *direct.Download, first *wire.Pass) error {
	d.reachIf(passEarly, blobs.Begin(first))
	d.reachIf(passEarlyWrong, c.early != nil && c.early.Blob != first.Blob)
	err := d.relay(c, first.Offset)
	for err == nil {
		data, err := blobs.Next()
		if data == nil {
			return err
		}
		d.reach(passRead)
		d.reachIf(passInRange, first.Offset > 0)
		d.send(c, data.Bytes()...)
		c.Repay(int64(data.Len()))
		data.Release()
	}
	return err
}

// relay takes bytes from the server, up to an offset in the body.
func (d *passedDownload) relay(c nearEnd, upTo int64) error {
	for d.got.offset < c.offset+upTo {
		if !c.await(func() bool { return len(c.bytes) > 0 }) {
			return io.ErrUnexpectedEOF
		}
		next := c.bytes[0]
		c.bytes = c.bytes[1:]
		d.send(c, next)
	}
	return nil
}

// send gives bytes to the client. The first are the answer.
func (d *passedDownload) send(c nearEnd, parts ...[]byte) {
	if !d.answered {
		d.answered, d.call.Value = true, d.valueOf(&c.file)
		d.answer(d.call, history.OK, c.file.Origin)
	}
	for _, part := range parts {
		_, _ = d.got.Write(part) // it takes everything
	}
	if d.got.wrong || d.got.offset > c.offset+c.length {
		d.failf(History, "a download of %v has bytes before %d that are not its own", recordText{&c.file}, d.got.offset)
	}
	d.pause()
}
