package ext

import (
	"encoding/binary"
	"errors"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/s3/sealed"
)

// passLife is by the cluster's time. It covers a gateway's wait for three blobs, and for holders that fail.
const passLife = 10 * time.Second

var errBadPass = errors.New("the pass is not valid for this gateway and blob, or has expired")

// Holder is what a pass gives a gateway of a server.
type Holder interface {
	// ReadPiece answers as it would a peer.
	ReadPiece(record.BucketID, *wire.GetCopy) *wire.Reply
	// Examine is as in a blob.Client.
	Examine(record.Blob, record.PieceKinds)
}

// Passes seals and redeems the passes of one gateway (rule G2). Without them a blob's id, which is no secret, would read it.
type Passes struct {
	Keys sealed.Keys
	// Cluster is its name, since a drill has the same keys. Gateway is the access key that the connection has proved.
	Cluster, Gateway string
	Now              func() time.Time
	Holder           Holder
}

// grant is what a pass's seal says.
type grant struct {
	blob   record.Blob
	bucket record.BucketID
	until  time.Time
}

func (p *Passes) about() sealed.About { return sealed.About{Bucket: p.Cluster, Key: p.Gateway} }

// Seal implements blob.Sealer.
func (p *Passes) Seal(b record.Blob, bucket record.BucketID) string {
	content := append(make([]byte, 0, grantBytes), b.ID[:]...)
	for _, field := range [...]uint64{uint64(b.Size), uint64(bucket), uint64(p.Now().Add(passLife).UnixNano())} {
		content = binary.BigEndian.AppendUint64(content, field)
	}
	return p.Keys.Seal(sealed.ForPass, p.about(), content)
}

const grantBytes = len(record.BlobID{}) + 3*8

func (p *Passes) unseal(text string) (grant, bool) {
	content, ok := p.Keys.Unseal(sealed.ForPass, p.about(), text)
	if !ok || len(content) != grantBytes {
		return grant{}, false
	}
	id := record.BlobID(content)
	field := func(i int) uint64 { return binary.BigEndian.Uint64(content[len(id)+8*i:]) }
	return grant{record.Blob{ID: id, Size: int64(field(0))}, record.BucketID(field(1)), time.Unix(0, int64(field(2)))}, true
}

// Answer gives the reply's Payload to its caller.
func (p *Passes) Answer(call *wire.HolderCall) *wire.Reply {
	g, ok := p.unseal(call.Seal)
	switch {
	case !ok, p.Now().After(g.until), call.Get != nil && call.Get.Blob.Blob() != g.blob.ID:
		return wire.Fail(errBadPass)
	case call.Get == nil:
		p.Holder.Examine(g.blob, call.Suspects)
		return &wire.Reply{}
	}
	reply := p.Holder.ReadPiece(g.bucket, call.Get)
	return &wire.Reply{Status: reply.Status, Sums: reply.Sums, Payload: reply.Payload} // the rest is between servers
}
