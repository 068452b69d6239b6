package object

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
)

// openHeld is open for a download, which cannot turn to a newer file once it has begun. So it holds the file's blobs
// against being released. A file of one blob needs no hold: all of it is in hand before anything is sent.
func (r *opener) openHeld(file *record.Entry, offset, length int64, oneBlob bool) (blob.Stream, error) {
	k, value := file.Key.OfBytes(), &file.Record
	held := heldBody{holds: r.files.holds}
	switch {
	case value.Manifest != nil:
		held.file.Key = record.Key{Bucket: k.Bucket, Name: record.Upload{File: k.Name, ID: value.Manifest.Upload}.Name()}
	case len(value.Blobs) > 1:
		held.file = wire.FileHold{Key: k, First: value.Blobs[0].ID}
	default:
		return r.open(file, offset, length, oneBlob)
	}
	release := r.files.holds.Hold(held.file)
	defer release()
	var err error
	held.body, err = r.open(file, offset, length, oneBlob)
	return held, err
}

// heldBody holds its file while it is being written. The front end bounds that time, by cutting off a client that has stalled.
type heldBody struct {
	holds *blob.Holds
	file  wire.FileHold
	body  blob.Stream
}

func (b heldBody) SendTo(to blob.Sink) (int64, error) {
	release := b.holds.Hold(b.file)
	defer release()
	return b.body.SendTo(to)
}
