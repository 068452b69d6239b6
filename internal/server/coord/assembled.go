package coord

import (
	"fmt"
	"io"

	"baton.example/baton/internal/proto/record"
)

// assembled streams a range of a file that has a manifest, one part after another.
type assembled struct {
	*op
	upload record.Upload
	parts  []record.Part
	// The bytes not yet opened start at offset in parts[0], and there are left of them.
	offset, left int64
	inHand       io.WriterTo
}

// openFile returns a range of a file's bytes, whether they are its own or its parts'.
func (o *op) openFile(r *record.Record, offset, length int64, ahead int) (io.WriterTo, error) {
	if offset < 0 || length > r.Size-offset {
		return nil, fmt.Errorf("%d bytes from %d lie outside a file of %d", length, offset, r.Size)
	}
	if r.Manifest == nil {
		return o.open(r, offset, length, ahead)
	}
	a := &assembled{op: o, upload: record.Upload{File: o.key.Name, ID: r.Manifest.Upload}, parts: r.Manifest.Parts, offset: offset, left: length}
	part := a.next()
	if err := part.route(); err != nil {
		return nil, err
	}
	return a, a.openPart(part, ahead)
}

// next moves on to the part that has the next byte, and returns a request for it.
func (a *assembled) next() *op {
	for a.offset >= a.parts[0].Blob.Size {
		a.offset, a.parts = a.offset-a.parts[0].Blob.Size, a.parts[1:]
	}
	return a.newOp("", record.Key{Bucket: a.key.Bucket, Name: a.upload.PartName(a.parts[0])})
}

func (a *assembled) openPart(part *op, ahead int) (err error) {
	blob := a.parts[0].Blob
	length := min(a.left, blob.Size-a.offset)
	if a.inHand, err = part.open(&record.Record{Size: blob.Size, Blobs: []record.Blob{blob}}, a.offset, length, ahead); err == nil {
		a.offset, a.left = a.offset+length, a.left-length
	}
	return err
}

// WriteTo fails if the file is replaced and its parts are dropped meanwhile.
func (a *assembled) WriteTo(w io.Writer) (written int64, err error) {
	for client := pacedWriter(w); ; {
		n, err := a.inHand.WriteTo(w)
		if written += n; err != nil || a.left == 0 {
			return written, err
		}
		if err := client.CatchUp(); err != nil {
			return written, err
		}
		part := a.next()
		if err := part.run(func() error { return a.openPart(part, allowedAhead(client)) }); err != nil {
			return written, err
		}
	}
}
