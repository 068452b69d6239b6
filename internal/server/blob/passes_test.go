package blob

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strconv"
	"testing"
	"time"

	"baton.example/baton/internal/gateway/direct"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
)

// gatewayRig has a gateway read the blob of a wideRig. It is both ends of that call.
type gatewayRig struct {
	*wideRig
	PassSink
	holders *direct.Holders
	pass    *wire.Pass
	// broke leaves the gateway no budget, but for a holder that it doubts.
	broke bool
	grace time.Duration
}

func newGatewayRig(t *testing.T) *gatewayRig {
	r := newCodedRig(t)
	return &gatewayRig{wideRig: r, holders: direct.New(r.process)}
}

func (g *gatewayRig) Seal(record.Blob, record.BucketID) string { return "" }

func (g *gatewayRig) Pass(p *wire.Pass, _ bool) {
	g.pass = p
	for i, member := range p.Group.Members() {
		p.Endpoints[i] = strconv.Itoa(int(member))
	}
}

// gatewayCall is the direct.Call of a gatewayRig.
type gatewayCall struct{ *gatewayRig }

func (gatewayCall) NextPass(bool) (*wire.Pass, error)  { return nil, io.EOF }
func (gatewayCall) Receipt(bool)                       {}
func (gatewayCall) Borrow(int64, bool) bool            { return true }
func (gatewayCall) Repay(int64)                        {}
func (g gatewayCall) Hedge(_ int64, doubted bool) bool { return !g.broke || doubted }
func (g gatewayCall) Grace() time.Duration             { return g.grace }

func (g gatewayCall) Ask(endpoint string, call *wire.HolderCall, _ bool, done func(*wire.Reply, error)) {
	if call.Get == nil {
		g.Examine(g.pass.Blob, call.Suspects)
		done(&wire.Reply{}, nil)
		return
	}
	id, _ := strconv.Atoi(endpoint)
	g.Send("", &wire.Request{To: config.ServerID(id), GetCopy: call.Get}, peers.FetchTimeout+g.grace, done)
}

// offers reports whether the server gives a pass for a GET.
func (g *gatewayRig) offers() bool {
	passing, _ := g.OpenPassing(AppendExtents(nil, fileKey(), &g.file, 0, codedSize), g)
	if passing != nil {
		_, _ = passing.SendTo(g) // one pass cannot fail
	}
	return passing != nil
}

func (g *gatewayRig) read() (took time.Duration, err error) {
	g.offers()
	g.do(func() {
		began := g.world.Elapsed()
		d := g.holders.Open(gatewayCall{g})
		d.Begin(g.pass)
		defer d.Close()
		got, failure := d.Next()
		defer got.Release()
		if took, err = g.world.Elapsed()-began, failure; err == nil && !bytes.Equal(joined(got), g.data) {
			g.t.Error("the bytes are wrong")
		}
	})
	return took, err
}

func (g *gatewayRig) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func (g *gatewayRig) mustRead(least, most time.Duration) {
	g.t.Helper()
	if took, err := g.read(); err != nil || took < least || took > most {
		g.t.Errorf("the read took %v, with error %v", took, err)
	}
}

func TestAServerGivesNoPassForABlobThatItHasOrThatIsPopular(t *testing.T) {
	g := newGatewayRig(t)
	g.cache = newCache(8 << 20)
	if offers := []bool{g.offers(), g.offers(), g.offers()}; !slices.Equal(offers, []bool{true, true, false}) {
		t.Errorf("three reads got the passes %v", offers)
	}
	g.mustGet(0, codedSize, roundTrip)
	if g.offers() {
		t.Error("a blob in the cache got a pass")
	}
	g.LimitCache(0)
	g.Client = g.clientOn(1, g.Feed)
	coded := g.offers()
	g.file.Origin.Counter = uint64(g.Peers.Now())
	if !coded || g.offers() {
		t.Error("a holder of copies must give a pass for an old blob, and none for a new one")
	}
}

func TestASilentHolderCostsAGatewayOneHedgeOnce(t *testing.T) {
	g := newGatewayRig(t)
	g.holder(0).dead = true
	g.mustRead(hedge, hedge+roundTrip)
	for range 25 { // until the call to it has failed
		g.mustRead(0, roundTrip)
		g.world.Run(100 * time.Millisecond)
	}
}

func TestAGatewayWithNoBudgetWaitsForAHolderThatIsOnlyLate(t *testing.T) {
	g := newGatewayRig(t)
	g.broke, g.holder(0).delay = true, 5*hedge
	g.mustRead(5*hedge, 5*hedge)
}

func TestAGatewayThatIsSlowItselfAsksNoOtherHolderAndRepeatsNothing(t *testing.T) {
	const slow = peers.FetchTimeout + time.Second
	g := newGatewayRig(t)
	g.grace, g.holder(0).delay = 2*slow, slow
	g.mustRead(slow, slow)
}

func TestAWrongShardThatAGatewayMeetsIsReplaced(t *testing.T) {
	g := newGatewayRig(t)
	right := g.shard(3)
	wrong := slices.Clone(right)
	wrong[5] ^= 1
	g.setShard(3, wrong)
	g.holder(0).delay = 5 * hedge // so the gateway does without a shard that a server would have read
	g.mustRead(0, hedge+2*roundTrip)
	g.holder(0).delay = roundTrip
	g.world.Run(time.Second)
	if !bytes.Equal(g.shard(3), right) {
		t.Error("the wrong shard is still there")
	}
}

func TestAGatewayThatReachesNoHolderSeldomTakesPasses(t *testing.T) {
	g := newGatewayRig(t)
	for slot := range 6 {
		g.holder(slot).dead = true
	}
	repeated := 0
	for range 1000 {
		if !g.holders.TakesPasses() {
			continue
		}
		repeated++
		if _, err := g.read(); !errors.Is(err, direct.ErrRepeat) {
			t.Fatal(err)
		}
	}
	if repeated < 10 || repeated > 30 {
		t.Errorf("%d downloads of 1000 were repeated", repeated)
	}
}
