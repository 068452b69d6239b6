package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
)

func TestAThirdCopyFollowsThoughItsWriterDiesAfterItsAnswer(t *testing.T) {
	s := scripted(t, 9, time.Hour, "b")
	s.Run(aWhile)
	writer := s.nonOwners()[0]
	var last record.BlobID
	var missed *node
	s.net.Meddle = func(p *world.Packet) {
		if put := p.Request.PutCopy; put != nil && p.Reply == nil && put.Blob != last {
			last, missed, p.Lost = put.Blob, s.nodeNamed(p.To), true
		}
	}
	s.do(t, writer, putOf("b", "f", 300_000))
	s.kill(writer)
	if s.hasPiece(missed, last) {
		t.Fatal("the script needs a copy that is missed")
	}
	if !s.RunUntil(600*ms, func() bool { return s.hasPiece(missed, last) }) {
		t.Fatalf("stuck: %s has no copy", missed.name)
	}
}

// A blob is acknowledged at two copies, on servers that need not own the file's route.
func TestAFileOutlastsTwoFaultsOutsideItsRoute(t *testing.T) {
	s := scripted(t, 9, time.Hour, "b")
	others := s.nonOwners()
	var last record.BlobID
	sentTo := map[record.BlobID][]string{}
	// Only the first two copies of each blob arrive.
	s.net.Meddle = func(p *world.Packet) {
		if put := p.Request.PutCopy; put != nil && p.Reply == nil {
			if sentTo[put.Blob] == nil && slices.Contains(s.config.Group(put.Blob.Group()).Holders[:config.Copies], others[0].id) {
				sentTo[put.Blob] = []string{others[0].name} // the writer's own copy crosses no network
			}
			if len(sentTo[put.Blob]) < 2 {
				last, sentTo[put.Blob] = put.Blob, append(sentTo[put.Blob], p.To)
			}
			p.Lost = p.Lost || !slices.Contains(sentTo[put.Blob], p.To)
		}
		p.Lost = p.Lost || p.Request.FetchPiece != nil || p.Request.FetchPieces != nil
	}
	reader := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return !slices.Contains(others, n) })]
	var holders []*node
	for try := 0; len(holders) != 2 || !slices.Contains(others, holders[0]) || !slices.Contains(others, holders[1]); try++ {
		if try == 100 {
			t.Fatal("the script needs a blob whose two copies are on no owner")
		}
		s.do(t, others[0], putOf("b", "f", 300_000))
		holders = slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !s.hasPiece(n, last) })
	}
	read := func(c *session) error {
		file, err := s3test.Read(c, "b", "f", s3test.Whole)
		if err == nil {
			_, err = file.Body.SendTo(blob.Into(io.Discard))
		}
		return err
	}
	s.kill(holders[0])
	s.do(t, reader, read)
	s.kill(holders[1])
	s.net.Meddle = nil
	s.do(t, reader, putOf("b", "small", 1))
	known.Bug(t, only(t, coord.ErrUnavailable, s.try(reader, read)))
}
