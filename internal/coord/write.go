package coord

import (
	"errors"
	"fmt"
	"io"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/record"
)

// writer is one attempt at a PUT or DELETE (rule 3).
type writer struct {
	*op
	Write
	id      record.WriteID
	attempt uint32
	bytes   *upload // nil for a tombstone or an inline body

	// value is the record to write. Its Version is kept only while pinned.
	value record.Record
	// first is the lowest version under which any attempt may have sent the value. It is set exactly when pinned is.
	first record.Version
	// sent says whether this attempt has sent the value, and not since learned that it lost.
	sent bool
	// rounds is set while the write has to go by ballots.
	rounds bool
	rivalry
	// replaced is the manifest of the file that the write last saw, if that had one.
	replaced *record.Manifest
}

// Write stores or deletes a file, and returns the version that readers will see.
func (c *Coordinator) Write(req Write) (record.Version, error) {
	w := c.newOp(req.Bucket, record.Key{Name: req.Key}).writer(req)
	if r := req.Reserved; r != nil {
		w.key.Bucket, w.id, w.first, w.floor, w.pinned = r.Bucket, r.Version.Write, r.Version, r.Floor, true
		w.value.Version, w.opened = r.Version, r.Version.Window
		w.value.Version.Attempt = w.attempt
		w.value.Origin = w.value.Version
		if _, ok := c.Feed.Await(r.Config, configWait); !ok {
			return record.Version{}, fmt.Errorf("%w: this server is behind on the config", ErrUnavailable)
		}
	}
	return w.write()
}

// writer returns an attempt at a write to the request's key.
func (o *op) writer(req Write) *writer {
	return &writer{op: o, Write: req, id: o.newWriteID(), attempt: uint32(o.Runtime.Uint64())}
}

func (w *writer) write() (record.Version, error) {
	if err := w.takeBody(); err != nil {
		return record.Version{}, err
	}
	return w.conclude()
}

// conclude commits the value, whose body has been taken.
func (w *writer) conclude() (record.Version, error) {
	room, err := w.takeRoom()
	if err != nil {
		return record.Version{}, err
	}
	defer room.end()
	err = w.run(w.pass)
	switch {
	case err == nil:
		if w.replaced != nil {
			(&multipart{w.Coordinator, w.key.Bucket, record.Upload{File: w.key.Name, ID: w.replaced.Upload}}).tidySoon()
		}
		return w.value.Origin, nil
	case w.sent:
		err = fmt.Errorf("%w: %w", ErrIndeterminate, err)
	case errors.Is(err, errBelowMark):
		err = ErrReservationExpired
	}
	return record.Version{}, err
}

// Reserve chooses a version for a write that has yet to be sent, so that all its attempts can share it.
func (c *Coordinator) Reserve(bucket, key string) (r Reservation, err error) {
	o := c.newOp(bucket, record.Key{Name: key})
	err = o.run(func() error {
		if _, err := o.query(question{}); err != nil {
			return err
		}
		version := o.choose(c.newWriteID(), 0)
		r = Reservation{Bucket: o.key.Bucket, Version: version, Floor: o.floor, At: config.TimeOf(c.Runtime.Now()), Config: o.config.Version}
		return nil
	})
	return r, err
}

func (w *writer) takeBody() (err error) {
	if err := w.route(); err != nil || w.Body == nil {
		return err
	}
	if w.Size > record.ChunkSize {
		// This only spares the upload. The check that counts comes after the body, which may take hours.
		room, err := w.takeRoom()
		if room.end(); err != nil {
			return err
		}
	}
	body, digest := w.Body, w.Digest
	if w.Size <= record.ChunkSize && digest != nil {
		body, digest = io.TeeReader(body, digest), nil // with no later chunk to read meanwhile, it is digested as it arrives
	}
	// A manifest can name only blobs, so no part is inline.
	if w.Size == 0 || w.Size <= record.InlineLimit && !record.Internal(w.key.Name) {
		w.value.Inline, err = readBody(body, w.Size)
	} else if w.bytes, err = w.upload(body, w.Size, digest); err == nil {
		w.value.Blobs = []record.Blob{w.bytes.blob}
	}
	if err != nil {
		return err
	}
	w.value.Live, w.value.Size = true, w.Size
	w.value.Meta, err = w.Describe()
	w.progressed()
	return err
}

// outlived reports whether a reservation is so old that owners may be about to refuse its floor.
// It is better given up while nothing has been sent: a commit that only one owner takes has no clear outcome.
func (w *writer) outlived() bool {
	return w.Reserved != nil && !w.sent && w.floor < w.chain.Floor() &&
		w.Runtime.Now().Sub(w.Reserved.At.Std()) > w.config.Settings.Grace/2
}

func (w *writer) pass() error {
	if w.outlived() {
		return ErrReservationExpired
	}
	if w.bytes != nil {
		w.bytes.begin()
	}
	if w.rounds {
		return w.round()
	}
	t, err := w.query(question{room: w.value.Live && !w.sent, confirm: w.If != nil})
	if err != nil {
		return err
	}
	switch w.replaced = t.winner.Manifest; {
	case w.If != nil:
		return w.beforeRounds(t)
	case !w.pinned:
		w.value.Version = w.choose(w.id, w.attempt)
		w.value.Origin = w.value.Version
	case t.promise.Above(w.value.Version):
		w.rounds = true
		return errAgain
	}
	err = w.commit()
	if errors.Is(err, errBelowPromise) {
		w.rounds = true
	}
	return err
}

// commit sends the value, once its bytes are safe.
func (w *writer) commit() error {
	if w.bytes != nil {
		if err := w.bytes.seal(); err != nil {
			return err
		}
	}
	// The version was chosen before this check. So however long this server is paused from here on,
	// it has not seen what the client writes after giving up, and cannot have counted past it.
	if w.Abandoned != nil && w.Abandoned() {
		return ErrAbandoned
	}
	if !w.pinned {
		w.pinned, w.first = true, w.value.Version
	}
	w.sent = true
	return w.send(w.value)
}
