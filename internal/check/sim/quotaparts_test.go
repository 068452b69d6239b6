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

// The parts are freed after the delete has been acknowledged. Here that takes a second.
func TestADeletedFilesPartsMakeRoomUnderAQuotaAtOnce(t *testing.T) {
	const size = 2*record.MaxBlobSize + 1
	s := splitWithQuota(t, 0, 0, size)
	n := s.nodes[0]
	var u record.Upload
	s.do(t, n, uploadOf("b", 1, &u))
	s.do(t, n, func(c *session) error {
		_, err := c.Complete(upload.Completion{Bucket: "b", Upload: u, ETag: "whole", Assemble: allParts})
		return err
	})
	s.net.Meddle = func(p *world.Packet) {
		if c := p.Request.Commit; c != nil && p.Reply == nil && record.IsPart(c.Key.Name) {
			p.Delay += time.Second
		}
	}
	s.do(t, n, putOf("b", "k", -1))
	refusal := s.try(n, putOf("b", "next", size/2))
	s.Run(10 * time.Second)
	s.do(t, n, putOf("b", "next", size/2))
	known.Bug(t, only(t, quota.ErrOverQuota, refusal))
}
