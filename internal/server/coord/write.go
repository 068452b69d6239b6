package coord

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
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
	// everSent stays set. Until then no record names the bytes.
	everSent bool
	// rounds is set while the write has to go by ballots.
	rounds bool
	rivalry
	// replaced is the manifest of the file that the write last saw, if that had one.
	replaced *record.Manifest
}

// Write stores or deletes a file, and returns the version that readers will see. That is zero in one rare case:
// the write was replaced by a concurrent one before it could learn under which version, if any, it had been seen.
func (c *Coordinator) Write(req Write) (record.Version, error) {
	w := c.newOp(req.Bucket, record.Key{Name: req.Key}).writer(req)
	if r := req.Reserved; r != nil {
		w.key.Bucket, w.id, w.first, w.floor, w.pinned = r.Bucket, r.Version.Write, r.Version, r.Floor, true
		w.opened = r.Version.Window
		version := r.Version
		version.Attempt = w.attempt
		w.originate(version)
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
	defer w.releaseUnsent()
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
	if w.Call != "" && w.If != nil {
		w.id = callID(w.Call, &w.value)
	}
	err = w.run(w.pass)
	switch {
	case errors.Is(err, errReplaced):
		return record.Version{}, nil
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
	o, id := c.newOp(bucket, record.Key{Name: key}), c.newWriteID()
	err = o.run(func() error {
		version, _, err := o.announce(id, 0, question{})
		r = Reservation{Bucket: o.key.Bucket, Version: version, Floor: o.floor, At: config.TimeOf(c.Now()), Config: o.config.Version}
		return err
	})
	return r, err
}

func (w *writer) takeBody() (err error) {
	if err := w.route(); err != nil || w.Body == nil {
		return err
	}
	if w.Size > record.ChunkSize {
		// This only spares the upload. The check that counts comes after the body, which may take hours.
		if err := w.checkRoom(); err != nil {
			return err
		}
	}
	// A manifest can name only blobs, so no part is inline.
	if w.Size == 0 || w.Size <= record.InlineLimit && !record.Internal(w.key.Name) {
		w.value.Inline, err = readBody(w.Body, w.Size)
		if w.Digest != nil {
			w.Digest.Write(w.value.Inline)
		}
	} else if w.bytes, err = w.upload(w.Body, w.Size, w.Digest); err == nil {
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
		w.Now().Sub(w.Reserved.At.Std()) > w.config.Settings.Grace/2
}

func (w *writer) pass() error {
	switch {
	case w.outlived():
		return ErrReservationExpired
	case w.rounds:
		w.stage()
		return w.round()
	case w.If != nil:
		return w.beforeRounds()
	}
	w.stage()
	t, err := w.plainQuery()
	if err != nil {
		return err
	}
	w.replaced = t.winner.Manifest
	if t.promise.Above(w.value.Version) {
		w.rounds = w.pinned // otherwise it can simply choose a higher version
		return errAgain
	}
	err = w.commit()
	w.rounds = errors.Is(err, errBelowPromise)
	return err
}

// stage sends the bytes on their way, so that they travel while the query does.
func (w *writer) stage() {
	if w.bytes != nil {
		w.bytes.begin()
	}
}

// plainQuery is the query of a write with no condition. It gives the value a version, unless it must keep the one that it has.
func (w *writer) plainQuery() (*tally, error) {
	q := question{room: w.value.Live && !w.sent}
	if w.pinned {
		q.intent = wire.Propose
		return w.query(q)
	}
	version, t, err := w.announce(w.id, w.attempt, q)
	w.originate(version)
	return t, err
}

// originate makes a version the one under which the value is first written.
func (w *writer) originate(v record.Version) {
	w.value.Version, w.value.Origin = v, v
}

// commit sends the value, once its bytes are safe.
func (w *writer) commit() error {
	if w.bytes != nil {
		if err := w.bytes.seal(); err != nil {
			return err
		}
	}
	// Two owners have heard of the version by now. So however long this server is paused after the check,
	// any write that begins once the client has gone counts past this one.
	if w.Abandoned != nil && w.Abandoned() {
		return ErrAbandoned
	}
	if !w.pinned {
		w.pinned, w.first = true, w.value.Version
	}
	if w.value.Live {
		w.value.Meta.Modified = w.value.Origin.Date()
	}
	w.sent, w.everSent = true, true
	return w.send(w.value)
}
