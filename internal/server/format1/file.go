package format1

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
)

const callTimeout = 5 * time.Second

var (
	errNoChunk = errors.New("no server supplies a chunk of it")
	errETag    = errors.New("its bytes do not match its ETag on any server: write it again, or delete it")
	errRetired = errors.New("it has been migrated or replaced meanwhile")
	errStopped = errors.New("the server is stopping")
)

// file is the work on one key.
type file struct {
	*Holder
	key     record.Key
	route   *config.Route
	holders []config.ServerID
	rested  time.Duration
}

// retire reports whether all the key's old bytes are dead. With migrate, it makes them so if the file is live.
//
// They are dead once a record that names none is confirmed, under a version above all that format 1 chose. Every later round
// then finds that record or a newer one, and no write names old blobs afresh. A record from format 1 proves nothing by itself:
// a higher one may lie on one owner, and win later.
func (f *file) retire(migrate bool) (dead bool, err error) {
	winner, err := f.Coord.Confirmed(f.key, callTimeout)
	switch {
	case err != nil:
		return false, err
	case len(winner.OldBlobs) > 0 && !migrate:
		return false, nil
	case len(winner.OldBlobs) > 0:
		winner, err = f.migrate(&winner)
	case f.route.Upgrade != nil && winner.Ballot.Window <= f.route.Upgrade.Window:
		winner, _, err = f.Coord.Amend(f.key, coord.Amendment{After: f.lastOldWindow()})
	}
	return err == nil && len(winner.OldBlobs) == 0, err
}

// lastOldWindow returns the last window in which format 1 may have chosen a version.
func (f *file) lastOldWindow() record.WindowNum {
	if f.route.Upgrade == nil {
		return 0
	}
	return f.route.Upgrade.Window
}

// migrate returns the key's confirmed record, which need not be the migrated one.
func (f *file) migrate(old *record.Record) (record.Record, error) {
	upload, err := f.copyChecked(old)
	if err != nil {
		// Another holder may have retired the chunks meanwhile.
		if now, errNow := f.Coord.Confirmed(f.key, callTimeout); errNow == nil && len(now.OldBlobs) == 0 {
			err = errRetired
		}
		return record.Record{}, err
	}
	attach := func(winner *record.Record, blobs []record.Blob) bool {
		copied := winner.Origin == old.Origin && len(winner.OldBlobs) > 0
		if copied {
			winner.Blobs, winner.OldBlobs = blobs, nil
		}
		return copied
	}
	winner, sent, err := f.Coord.Amend(f.key, coord.Amendment{After: f.lastOldWindow(), Bytes: upload, Attach: attach})
	upload.End(sent)
	return winner, err
}

// copyChecked stores a file's bytes as new blobs. Format 1 gave each copy a checksum of its own, so one that passes
// may still be wrong. Each holder is therefore tried as the first source, until the bytes match the ETag.
func (f *file) copyChecked(old *record.Record) (*blob.Upload, error) {
	sources := append([]config.ServerID{f.Peers.Self}, slices.DeleteFunc(slices.Clone(f.holders), func(id config.ServerID) bool { return id == f.Peers.Self })...)
	want, err := hex.DecodeString(old.Meta.ETag)
	checkable := err == nil && len(want) == md5.Size
	for first := range sources {
		body := &oldBody{file: f, sources: slices.Concat(sources[first:], sources[:first]), left: rangesOf(f.key, old, 0, old.Size)}
		digest := md5.New()
		upload, err := f.Blobs.Upload(f.key, blob.From(body), old.Size, digest, nil)
		if err != nil {
			return nil, cmp.Or(body.err, err)
		}
		if !checkable || slices.Equal(digest.Sum(nil), want) {
			return upload, nil
		}
		upload.End(false)
	}
	return nil, errETag
}

// rest pauses in proportion to the work since the last pause, and reports whether the server is still running.
func (f *file) rest() bool {
	running := f.Tasks.Sleep(f.Peers.Pacer.Rest(f.Runtime.Elapsed() - f.rested))
	f.rested = f.Runtime.Elapsed()
	return running
}

// oldBody reads a file's chunks in order, each from the first source that has it.
type oldBody struct {
	*file
	sources []config.ServerID
	left    []oldRange
	inHand  []byte
	err     error
}

func (b *oldBody) Read(into []byte) (int, error) {
	if len(b.inHand) == 0 {
		b.inHand, b.err = b.next()
		if b.err != nil {
			return 0, b.err
		}
	}
	n := copy(into, b.inHand)
	b.inHand = b.inHand[n:]
	return n, nil
}

func (b *oldBody) next() ([]byte, error) {
	if len(b.left) == 0 {
		return nil, io.EOF
	}
	if !b.rest() {
		return nil, errStopped
	}
	wanted := &b.left[0]
	b.left = b.left[1:]
	var problem error
	for _, id := range b.sources {
		var reply *wire.Reply
		if reply, problem = b.Peers.Call(id, wire.Request{FetchOld: &wanted.FetchOld}, callTimeout); problem == nil {
			problem = wanted.check(reply)
		}
		if problem == nil {
			return reply.Attachment, nil
		}
	}
	return nil, fmt.Errorf("%w: chunk %d: %w", errNoChunk, wanted.Index, problem)
}
