package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/quota"
	"baton.example/baton/internal/server/upload"
)

// The parts are freed after the delete has been acknowledged. Here their commits are lost for a while.
func TestADeletedFilesPartsMakeRoomUnderAQuotaAtOnce(t *testing.T) {
	const size = 2*record.MaxBlobSize + 1
	s := splitWithQuota(t, 0, 0, size)
	n := s.nonOwners()[0] // an owner would free the parts on its own disk at once
	var u record.Upload
	s.do(t, n, uploadOf("b", 1, &u))
	s.do(t, n, func(c *session) error {
		_, err := c.Complete(upload.Completion{Bucket: "b", Upload: u, ETag: "whole", Assemble: allParts})
		return err
	})
	s.net.Meddle = func(p *world.Packet) {
		if c := p.Request.Commit; c != nil && p.Reply == nil && record.IsPart(c.Key.Name) {
			p.Lost = true
		}
	}
	s.do(t, n, putOf("b", "k", -1))
	refusal := s.try(n, putOf("b", "next", size/2))
	s.net.Meddle = nil
	s.Run(10 * time.Second)
	s.do(t, n, putOf("b", "next", size/2))
	known.Bug(t, only(t, quota.ErrOverQuota, refusal))
}
