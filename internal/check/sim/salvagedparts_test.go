package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/upload"
	"baton.example/baton/internal/store/records"
)

func (s restorable) partsOf(u record.Upload) (parts []upload.Part) {
	s.t.Helper()
	s.do(s.t, s.nodes[0], func(c *session) (err error) {
		parts, _, err = c.Parts("b", u, 0, 10)
		return err
	})
	return parts
}

// Blank owners copy in order of key, so they get a part before its upload. Here they are given one whose upload never comes.
func TestNoPartIsTidiedAwayWhileItsRouteIsRestored(t *testing.T) {
	s := newRestorable(t, 3)
	var u record.Upload
	s.do(t, s.nodes[0], uploadOf("b", 1, &u))
	s.Run(time.Minute)
	stored := s.partsOf(u)[0].Part
	part := record.Entry{Key: record.Key{Bucket: 1, Name: u.PartName(stored)}}
	part.Record = s.recordOf(s.nodes[0].store, part.Key)
	s.backUp(s.nodes[0])
	s.Run(time.Minute)
	s.restore(s.nodes...)
	s.net.Meddle = func(p *world.Packet) { p.Reset = repairs()(p) }
	s.order(func(c *admin.Client) error {
		_, err := c.Salvage(api.Salvage{Confirm: true})
		return err
	})
	s.Run(3 * time.Second)
	u.ID = record.NewUploadID(s.Now(), 1)
	part.Key.Name = u.PartName(stored)
	for _, n := range s.nodes {
		s.do(t, n, func(*session) error { return n.store.Submit(records.Batch{Merge: []record.Entry{part}}).Wait() })
	}
	tidy := func(c *session) error { return c.Multipart.Tidy(1, u) }
	err := s.try(s.nodes[1], tidy)
	if !s.recordOf(s.nodes[1].store, part.Key).Live {
		t.Fatalf("the part is gone; tidying said %v", err)
	}
	s.net.Meddle = s.meddle
	s.Run(time.Minute)
	s.do(t, s.nodes[1], tidy)
	if s.recordOf(s.nodes[1].store, part.Key).Live {
		t.Error("the part stays, though the route is complete")
	}
}

func TestACompleteRefusesAPartThatASalvageHasLost(t *testing.T) {
	s := newRestorable(t, 9)
	var u record.Upload
	s.do(t, s.nodes[0], putOf("b", "k", 100))
	owners := s.config.Route(1).Last().Owners
	var lost []*node
	hasNoCopy := func(owner config.ServerID) bool { return !slices.Contains(lost, s.node(owner)) }
	for i := 0; lost == nil || !slices.ContainsFunc(owners[:], hasNoCopy); i++ {
		s.do(t, s.nodes[i], uploadOf("b", 1, &u))
		s.Run(time.Second)
		part := s.recordOf(s.node(owners[0]).store, record.Key{Bucket: 1, Name: u.PartName(s.partsOf(u)[0].Part)})
		lost = nil
		for _, id := range s.membersOf(part.Blobs[0].ID) {
			lost = append(lost, s.node(id))
		}
	}
	s.restore(lost...)
	s.salvage()
	err := s.try(s.nodes[0], func(c *session) error {
		_, err := c.Complete(upload.Completion{Bucket: "b", Upload: u, ETag: "e", Assemble: allParts})
		return err
	})
	if !errors.Is(err, upload.ErrPartLost) {
		t.Errorf("the Complete: %v", err)
	}
	s.do(t, s.nodes[0], getOf("b", "k"))
}
