package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// salvagedHolders gives up on all the holders of a blob, and returns one of them, which is still down.
func salvagedHolders(t *testing.T) (s restorable, holder *node, blob record.BlobID) {
	s = newRestorable(t, 6)
	holder, blob = s.salvageHolders()
	return s, holder, blob
}

func (s restorable) salvageHolders() (holder *node, blob record.BlobID) {
	owners := s.config.Route(1).Last().Owners
	outlasts := func(owner config.ServerID) bool { return !slices.Contains(s.membersOf(blob), owner) }
	for i := 0; ; i++ { // until the blob's record will outlast its holders
		blob = s.recordOf(s.node(owners[0]).store, record.Key{Bucket: 1, Name: "kept"}).Blobs[0].ID
		if slices.ContainsFunc(owners[:], outlasts) {
			break
		}
		s.do(s.t, s.nodes[i%len(s.nodes)], putOf("b", "kept", 20<<10))
		s.Run(10 * time.Second)
	}
	var lost []*node
	var names []string
	for _, id := range s.membersOf(blob) {
		lost, names = append(lost, s.node(id)), append(names, s.node(id).name)
		s.kill(s.node(id))
	}
	s.Run(aWhile)
	s.order(func(c *admin.Client) error {
		_, err := c.Salvage(api.Salvage{Servers: names, Confirm: true})
		return err
	})
	s.Run(time.Minute)
	return lost[0], blob
}

func (s *sim) restartControls() {
	for _, m := range s.members {
		s.killMember(m)()
	}
	s.Run(aWhile)
}

func TestADrainOutlastsTheCrashOfASalvagedServerAndOfTheController(t *testing.T) {
	s, back, _ := salvagedHolders(t)
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.From == back.name && p.Request.PutCopy != nil && p.Reply == nil }
	s.boot(back)
	s.awaitOrFail(t, "the boot", back.serving)
	var moved *api.Moved
	succeeds(t, s.orderAndWait(func(c *admin.Client) (err error) {
		moved, err = c.Drain(api.Drain{Server: back.name})
		return err
	}))
	follow := func(c *admin.Client) error {
		_, err := c.Follow(context.Background(), moved.Plan, time.Minute, nil)
		return err
	}
	s.kill(back)
	s.restartControls()
	failsWith(t, s.orderAndWait(follow), "only copies")

	s.net.Meddle = s.meddle
	s.boot(back)
	succeeds(t, s.orderAndWait(follow))
	s.kill(back)
	s.restartControls()
	succeeds(t, s.orderAndWait(follow))
}

// The piece is proved dead only under a floor that is fixed after its era has closed, and no renewal is due for an hour.
func TestThePieceOfAFileThatWasWrittenAgainHoldsUpNoWait(t *testing.T) {
	s := restorable{sim: scriptedWith(t, 6, config.Settings{LookBack: time.Second, RenewEvery: time.Hour, Grace: 5 * time.Minute, ReplaceAfter: time.Hour}, "b"), t: t}
	s.do(t, s.nodes[0], putOf("b", "kept", 20<<10))
	s.Run(time.Second)
	back, blob := s.salvageHolders()
	s.do(t, s.nodes[slices.IndexFunc(s.nodes, (*node).serving)], putOf("b", "kept", 20<<10))
	s.Run(time.Minute)
	s.boot(back)
	s.awaitOrFail(t, "the boot", back.serving)
	succeeds(t, s.orderAndWait(func(c *admin.Client) error {
		_, err := c.Wait(context.Background(), api.Complete, time.Minute, nil)
		return err
	}))
	if !s.hasPiece(back, blob) {
		t.Error("the piece has been proved dead, so this shows nothing")
	}
}
