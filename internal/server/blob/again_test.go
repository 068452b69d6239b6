package blob

import (
	"bytes"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestAnUploadThatHasFailedNamesNoBlob(t *testing.T) {
	r := newRig(t, []config.ServerID{1, 2, 3})
	data := content(record.MaxBlobSize + 1)
	var u *Upload
	var err error
	r.do(func() { u, err = r.Upload(fileKey(), From(bytes.NewReader(data)), int64(len(data)), nil, nil) })
	if err != nil {
		t.Fatal(err)
	}
	r.change(config.Delta{})
	for _, refusal := range []wire.Status{wire.Full, wire.OK} {
		r.servers[1].refusal, r.servers[2].refusal = refusal, refusal
		var blobs []record.Blob
		r.do(func() { blobs, err = u.Await(fileKey(), r.Feed.Current().Era()) })
		if err == nil {
			t.Fatalf("the upload names a first blob that has %d copies", r.copiesOf(blobs[0].ID))
		}
	}
	u.End(false)
	r.world.Run(time.Second)
	if r.allCopies() != 0 {
		t.Errorf("%d copies are left", r.allCopies())
	}
}
