package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/wire"
)

// The upload has been acknowledged, and has released its bytes, long before the third copy leaves.
func TestASlowThirdCopyOutlivesItsUpload(t *testing.T) {
	s := scripted(t, 3, time.Hour, "b")
	var third *wire.Reply
	s.net.Meddle = func(p *world.Packet) {
		switch {
		case p.Request.PutCopy == nil:
		case p.To == "s3":
			p.Delay = 500 * ms
		case p.From == "s3":
			third = p.Reply
		}
	}
	s.do(t, s.nodes[0], putOf("b", "k", 100_000))
	if third != nil {
		t.Fatal("the upload waited for its third copy")
	}
	s.Run(time.Second)
	succeeds(t, s.Err())
	if third == nil || third.Status != wire.OK {
		t.Errorf("the third copy was answered with %+v", third)
	}
}
