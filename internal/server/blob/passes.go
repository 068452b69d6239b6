package blob

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob/reader"
)

const (
	// A pass and its call cost about as much as relaying smallestPassed bytes.
	smallestPassed = 32 << 10
	// A range that cuts a blob waits for its server and for holders in turn. That is worth it from fewestCut extents on.
	fewestCut = 2 * HeldBlobs
)

// Sealer seals the passes of one gateway.
type Sealer interface {
	Seal(record.Blob, record.BucketID) string
}

// PassSink is a Sink that leads to a gateway, which may read blobs from their holders. It counts those as sent.
type PassSink interface {
	Sink
	// Pass gives the gateway a pass. If that is the only one, the download is over.
	Pass(p *wire.Pass, only bool)
	// Receipt waits for the gateway's word on the oldest pass. Unless it has got that blob, it wants all the rest as bytes.
	// The caller holds no blob, and must CatchUp before it fetches one.
	Receipt() (got bool, _ error)
}

// Passing is a download whose whole blobs a gateway reads for itself (rules G2 and G3).
type Passing struct {
	*Client
	// Verdict is as in a Download.
	Verdict func(failure error) error

	sealer  Sealer
	extents []Extent
	// The extents from first up to end are the whole blobs. head has the one before them, if there is one.
	first, end int
	head       *Download
}

// OpenPassing is Open for a gateway. It returns nil if this server had better send the bytes.
func (c *Client) OpenPassing(extents []Extent, sealer Sealer) (_ *Passing, err error) {
	p := &Passing{Client: c, sealer: sealer, extents: extents, end: len(extents)}
	if !extents[0].isWhole() {
		p.first++
	}
	if !extents[p.end-1].isWhole() {
		p.end--
	}
	if p.end-p.first < len(extents) && len(extents) < fewestCut || !c.worthPasses(extents[p.first:p.end], c.cache.wantsWhole) {
		return nil, nil
	}
	if p.first > 0 {
		p.head, err = c.Open(extents[:1], true)
	}
	return p, err
}

// EarlyPass returns the pass that OpenPassing would give for a whole file of one blob, or nil. It counts no read.
func (c *Client) EarlyPass(extents []Extent, sealer Sealer) *wire.Pass {
	if len(extents) != 1 || !c.worthPasses(extents, c.cache.isPopular) {
		return nil
	}
	return (&Passing{Client: c, sealer: sealer, extents: extents, end: 1}).passFor(0, 0)
}

func (e *Extent) isWhole() bool { return e.To-e.From == e.Blob.Size }

// worthPasses reports whether some blob is neither at hand nor popular enough for the cache.
func (c *Client) worthPasses(blobs []Extent, isPopular func(Extent) bool) bool {
	cfg, size := c.Feed.Current(), int64(0)
	for _, e := range blobs {
		if e.Fetch != nil || cfg.Group(e.Blob.ID.Group()) == nil {
			return false
		}
		size += e.Blob.Size
	}
	away := slices.IndexFunc(blobs, func(e Extent) bool {
		g := cfg.Group(e.Blob.ID.Group())
		return !c.cache.has(e) && (!g.SlotsOf(c.Peers.Self).HasCopy() || c.reader.LikelyCoded(c.readOf(e, cfg, g)))
	})
	return size > smallestPassed && away >= 0 && !isPopular(blobs[away])
}

// SendTo takes a PassSink. It returns only once the gateway has the last blob, so that its caller holds the file till then.
func (p *Passing) SendTo(to Sink) (written int64, err error) {
	gateway, offset := to.(PassSink), int64(0)
	if p.head != nil {
		offset = p.extents[0].To - p.extents[0].From
	}
	got, given := p.first, p.first
	giveAhead := func() {
		for ; given < min(got+wire.PassesAhead, p.end); given++ {
			gateway.Pass(p.passFor(given, offset), len(p.extents) == 1)
			offset += p.extents[given].Blob.Size
		}
	}
	giveAhead()
	if len(p.extents) == 1 {
		return offset, nil
	}
	if p.head != nil {
		if written, err = p.head.SendTo(to); err != nil {
			return written, err
		}
	}
	for got < p.end {
		if has, err := gateway.Receipt(); err != nil {
			return written, err
		} else if !has {
			break
		}
		written, got = written+p.extents[got].Blob.Size, got+1
		giveAhead()
	}
	if got == len(p.extents) {
		return written, nil
	}
	rest := &Download{Client: p.Client, Verdict: p.Verdict, left: p.extents[got:]}
	n, err := rest.SendTo(to)
	return written + n, err
}

// passFor goes by the newest config. If that has lost the group, so has the file, and the gateway asks for the bytes.
func (p *Passing) passFor(index int, offset int64) *wire.Pass {
	e, cfg := p.extents[index], p.Feed.Current()
	pass := &wire.Pass{Blob: e.Blob, Offset: offset, Last: index == p.end-1, Seal: p.sealer.Seal(e.Blob, e.Place.File.Bucket)}
	g := cfg.Group(e.Blob.ID.Group())
	if g == nil {
		return pass
	}
	read := p.readOf(e, cfg, g)
	pass.Age, pass.CodingAge = read.Age, read.CodingAge
	pass.Group = config.Group{ID: g.ID, Holders: g.Holders, Former: g.Former, Code: g.Code, Past: g.Past}
	for _, member := range g.Members() {
		pass.Endpoints = append(pass.Endpoints, cfg.Server(member).Endpoint)
	}
	return pass
}

// Examine reads shards that a gateway has found not to fit each other, and replaces one that is wrong.
// It does one blob at a time, and waits for nothing. The next read of a blob that is turned away reports it again.
func (c *Client) Examine(b record.Blob, suspects record.PieceKinds) {
	cfg := c.Feed.Current()
	g := cfg.Group(b.ID.Group())
	if g == nil || c.reader.CodecOf(g, b) == nil || !c.examining.CompareAndSwap(false, true) {
		return
	}
	c.Runtime.Go(func() {
		defer c.examining.Store(false)
		read := reader.Read{Blob: b, To: b.Size, Group: g, Suspects: suspects.Shards()}
		data, _ := c.reader.Begin(read, &members{c, Extent{Blob: b, To: b.Size}, g}).Wait()
		data.Release()
	})
}
