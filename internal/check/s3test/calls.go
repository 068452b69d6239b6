package s3test

import (
	"errors"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/object"
)

// Staged is an object.Staged that has nothing to free.
type Staged func(record.Meta) (record.Ballot, error)

// Commit calls the function.
func (s Staged) Commit(meta record.Meta) (record.Ballot, error) { return s(meta) }

// Hasten does nothing.
func (Staged) Hasten() {}

// Close does nothing.
func (Staged) Close() {}

// Opener is an object.Opener that cannot fail.
type Opener func(offset, length int64) blob.Stream

// Open calls the function, unless no bytes are wanted.
func (o Opener) Open(offset, length int64, _ bool) (blob.Stream, error) {
	if length == 0 {
		return nil, nil
	}
	return o(offset, length), nil
}

// Write stages a write and commits it, as the front end does.
func Write(stage func(object.Write) (object.Staged, error), w object.Write, meta record.Meta) (record.Ballot, error) {
	staged, err := stage(w)
	if err != nil {
		return record.Ballot{}, err
	}
	defer staged.Close()
	return staged.Commit(meta)
}

// WritePart is Write for a part of an upload.
func WritePart(files *Session, bucket string, u record.Upload, number uint16, w object.Write, meta record.Meta) error {
	resumed, err := files.Resume(bucket, u)
	if err == nil {
		_, err = Write(func(w object.Write) (object.Staged, error) { return resumed.Stage(number, w) }, w, meta)
	}
	return err
}

// File is a record, and the bytes that were asked for. Body is nil if none were.
type File struct {
	record.Record
	Body blob.Stream
}

// Whole picks all of a file.
func Whole(r *record.Record) (offset, length int64) { return 0, r.Size }

// Read reads a record and opens the range that pick chooses, as the front end does. Without pick it reads only the record.
func Read(files *Session, bucket, key string, pick func(*record.Record) (offset, length int64)) (*File, error) {
	file, err := files.Read(object.Read{Bucket: bucket, Key: key, ToOpen: pick != nil})
	var body blob.Stream
	for again := err == nil && pick != nil; again; again = errors.Is(err, object.ErrReread) {
		offset, length := pick(&file.Record)
		body, err = file.Open(offset, length, false)
	}
	if err != nil {
		return nil, err
	}
	return &File{file.Record, body}, nil
}
