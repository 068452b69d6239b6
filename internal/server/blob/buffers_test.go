package blob

import (
	"bytes"
	"io"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// Each rig checks at its end that every buffer has been released.

func TestAnAnswerThatLosesToItsHedgeIsReleased(t *testing.T) {
	for _, to := range []int{shardLen + 1, codedSize} {
		r := newCodedRig(t)
		r.holder(0).delay = 5 * hedge
		if asked := r.mustGet(0, to, hedge+roundTrip); len(asked) <= 3 {
			t.Errorf("only %v were asked for", asked)
		}
	}
}

func TestATransferThatFailsReleasesItsBlobs(t *testing.T) {
	r := newRig(t, []config.ServerID{1, 2, 3})
	data := content(5*record.MaxBlobSize + 1)
	file := &record.Record{Blobs: r.mustStore(data), Size: int64(len(data))}
	r.do(func() {
		if _, err := r.Upload(fileKey(), From(bytes.NewReader(data)), 2*file.Size, nil, nil); err == nil {
			t.Error("half of a body was stored")
		}
		client, toClient := io.Pipe()
		_ = client.Close()
		stream, err := r.Open(AppendExtents(nil, fileKey(), file, 0, file.Size), false)
		if err != nil {
			t.Error(err)
		} else if _, err := stream.SendTo(Into(toClient)); err == nil {
			t.Error("a client that has gone took the file")
		}
	})
}

func TestAWholeCodedBlobIsServedFromItsShardsAsTheyCame(t *testing.T) {
	r := newCodedRig(t)
	r.do(func() {
		got, err := r.fetch(AppendExtents(nil, fileKey(), &r.file, 0, codedSize)[0]).Wait()
		if err != nil || len(got) != 3 || !bytes.Equal(joined(got), r.data) {
			t.Errorf("%d bytes came in %d buffers, with error %v", got.Len(), len(got), err)
		}
		got.Release()
	})
}
