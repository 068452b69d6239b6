package holder

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	client "baton.example/baton/internal/server/blob"
)

// These scripts have the real writer and reader on the other end.

func (r *rig) clientOn(s *server) *client.Client {
	calls := s.holder.Peers
	return client.NewClient(client.Options{Runtime: s.process, Feed: calls.Feed, Peers: calls})
}

func putCopies(p *world.Packet) bool { return p.Request.PutCopy != nil }

// A acknowledges and loses its disk. The group is healthy again by the time that the writer reaches B.
func TestAWriterAddsUpNoAcknowledgementsAcrossEpochs(t *testing.T) {
	r, a, b, c := newRig(t)
	writer, file := r.servers[8], r.newBlob(1, 100)
	r.block(announcements)
	r.block(to(c, putCopies))
	liftB := r.block(to(b, putCopies))
	var stored []record.Blob
	writer.process.Go(func() {
		u, err := r.clientOn(writer).Upload(file.Key, client.From(bytes.NewReader(file.Data.Bytes())), int64(file.Data.Len()), sha256.New(), nil)
		if err == nil {
			u.Send()
			stored, err = u.Await(file.Key, 0)
			u.End(true)
		}
		if err != nil {
			r.Fail(err)
		}
	})
	r.within(aWhile, "the first copy", func() bool { return a.holder.Stats().Pieces == 1 })
	r.wait(10 * ms)
	liftA := r.block(to(a, putCopies))
	r.wipe(a)
	r.boot(a)
	r.awaitComplete()
	liftB()
	r.wait(aWhile)
	liftA()
	r.within(2*aWhile, "the upload", func() bool { return stored != nil })
	file.ID = stored[0].ID
	if n := r.copies(file, r.group().Holders); n < config.Quorum {
		t.Errorf("copies: the writer went on with %d", n)
	}
}

// The group moves and drains in the middle of a download. Only the drained servers' answers tell of the new config.
func TestAReaderLearnsFromDrainedServersWhereABlobWent(t *testing.T) {
	r, a, b, c := newRig(t)
	reader, file := r.servers[8], r.put(a, b, c)
	extents := make([]client.Extent, 10)
	for i := range extents {
		extents[i] = client.Extent{Blob: record.Blob{ID: file.ID, Size: int64(file.Data.Len())}, To: int64(file.Data.Len())}
	}
	reader.stale = true
	reader.holder.Peers.Behind = func(config.Version, config.ServerID) { reader.stale = false }
	var got bytes.Buffer
	var resume func() error
	reader.process.Do(aWhile, func() {
		stream, err := r.clientOn(reader).Open(extents, true)
		resume = func() error {
			_, failure := stream.SendTo(client.Into(&got))
			return errors.Join(err, failure)
		}
	})
	r.move(r.servers[3:6]...)
	r.awaitComplete()
	r.wait(time.Second)
	r.expect(wire.Absent, a, wire.Request{GetCopy: &wire.GetCopy{Blob: file.ID, To: 1}})

	var err error
	reader.process.Do(time.Minute, func() { err = resume() })
	if !bytes.Equal(got.Bytes(), bytes.Repeat(file.Data.Bytes(), len(extents))) {
		t.Errorf("the download broke off after %d bytes: %v", got.Len(), err)
	}
}
