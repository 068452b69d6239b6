package holder

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/pace"
)

const (
	lookUpsAtOnce = 32
	// readsAtOnce is how many pieces of one batch are read from the disk at a time.
	readsAtOnce = 4
)

// depot reads, stores and drops this server's pieces. It puts the stores and the drops of one blob in an order, and
// knows nothing of epochs or of other servers.
type depot struct {
	*Options
	// blobs is locked for a blob while one of its pieces is stored, replaced or forgotten.
	blobs locks[record.BlobID]

	mu sync.Mutex
	// dead has the blobs that were last said to be dead, and gone those whose drop is durable. No piece of either is
	// stored. Nothing but space depends on them: a dead blob that comes back is garbage, which the sweep finds.
	dead, gone recent[record.BlobID]
}

func newDepot(o *Options) *depot {
	d := &depot{Options: o}
	d.dead.limit = int(o.Memory / memoryPerDrop)
	d.gone.limit = d.dead.limit / 4
	return d
}

// lock locks the blobs of some pieces.
func (d *depot) lock(ids ...record.BlobID) (unlock func()) {
	blobs := make([]record.BlobID, len(ids))
	for i, id := range ids {
		blobs[i] = id.Blob()
	}
	return d.blobs.lock(d.Runtime, blobs...)
}

// put returns nil for each piece that is synced. The pieces are of one group, and the caller has locked their blobs.
//
// A shard that is here already costs no sync. So a coder that has given up on a slow disk gets further at its next
// attempt.
func (d *depot) put(batch []pieces.Piece) []error {
	outcomes, held := make([]error, len(batch)), make([]pieces.Holding, len(batch))
	if slices.ContainsFunc(batch, func(p pieces.Piece) bool { return p.ID.IsShard() }) {
		var err error
		if held, err = d.Pieces.LookUp(batch[0].ID.Group(), idsOf(batch)); err != nil {
			return slices.Repeat([]error{err}, len(batch))
		}
	}
	var fresh []pieces.Piece
	var places []int
	for i, p := range batch {
		same := false
		if d.isDead(p.ID) {
			outcomes[i] = errDropped
		} else if held[i].Held() {
			same, outcomes[i] = d.discardOther(p)
		}
		if outcomes[i] == nil && !same {
			fresh, places = append(fresh, p), append(places, i)
		}
	}
	for i, err := range d.Pieces.PutAll(fresh) {
		outcomes[places[i]] = err
	}
	return outcomes
}

// discardOther makes room for a piece, if this server has other bytes under its id, or cannot read them.
// A new shard has just been decoded back to its blob, so the old one is wrong. The caller has locked the blob.
func (d *depot) discardOther(p pieces.Piece) (same bool, _ error) {
	old, err := d.Pieces.Get(p.ID)
	defer old.Data.Release()
	switch {
	case isGone(err):
		return false, nil
	case errors.Is(err, pieces.ErrUnreadable):
	case err != nil:
		return false, err
	}
	if err := p.Sums.Check(p.ID, p.Data.Bytes()); err != nil {
		return false, err
	}
	if bytes.Equal(old.Data.Bytes(), p.Data.Bytes()) {
		return true, nil
	}
	d.Log.Error("replacing a piece that cannot be read, or has sound checksums and wrong bytes",
		"blob", fmt.Sprintf("%x", p.ID[:]))
	return false, d.Pieces.Discard(p.ID)
}

// isGone reports whether a read has failed because the store does not have the piece, or has just discarded it.
func isGone(err error) bool {
	return errors.Is(err, pieces.ErrNotFound) || errors.Is(err, pieces.ErrCorrupt)
}

// read returns those of some pieces that can be read, and the first reason why one cannot. It begins no read once it
// has most bytes.
func (d *depot) read(ids []record.BlobID, most int) (batch []pieces.Piece, failure error) {
	var mu sync.Mutex
	eachIndex(d.Runtime, len(ids), readsAtOnce, func(i int) {
		mu.Lock()
		left := most
		mu.Unlock()
		if left <= 0 {
			return
		}
		p, err := d.Pieces.Get(ids[i])
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			batch, most = append(batch, p), most-sizeOf(p)
		} else if failure == nil {
			failure = err
		}
	})
	return batch, failure
}

// drop returns once every piece of some dead blobs is durably gone. It may have overtaken a piece that is on its way,
// so such pieces are refused from now on, and it waits for any that has reached the store.
//
// Each owner of a key releases its blobs. Only the first of them costs a write.
func (d *depot) drop(blobs []record.BlobID, kindsHere func(record.GroupID) record.PieceKinds) error {
	d.mu.Lock()
	blobs = slices.DeleteFunc(slices.Clone(blobs), d.gone.has)
	for _, blob := range blobs {
		d.dead.add(blob)
	}
	d.mu.Unlock()
	d.blobs.await(d.Runtime, blobs)
	var ids []record.BlobID
	kinds := map[record.GroupID]record.PieceKinds{}
	for _, blob := range blobs {
		if kinds[blob.Group()] == 0 {
			kinds[blob.Group()] = kindsHere(blob.Group())
		}
		ids = piecesOf(ids, blob, kinds[blob.Group()])
	}
	if err := d.Pieces.Drop(ids...).Wait(); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, blob := range blobs {
		if d.dead.has(blob) {
			d.gone.add(blob)
		}
	}
	return nil
}

// isDead reports whether a piece's blob is known to be dead.
func (d *depot) isDead(id record.BlobID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.dead.has(id.Blob()) || d.gone.has(id.Blob())
}

// lacking returns the pieces that this server neither has nor knows to be dead.
func (d *depot) lacking(g record.GroupID, ids []record.BlobID) (lacking []record.BlobID, _ error) {
	found, err := d.lookUp(g, ids)
	for i, piece := range found {
		if !piece.Held() && !d.isDead(ids[i]) {
			lacking = append(lacking, ids[i])
		}
	}
	return lacking, err
}

// lookUp asks the store about pieces of a group, a few at a time, since that takes the processor from requests.
func (d *depot) lookUp(g record.GroupID, ids []record.BlobID) (found []pieces.Holding, _ error) {
	for _, some := range pace.Paced(d.Peers.Pacer, pace.Chore, slices.Collect(slices.Chunk(ids, lookUpsAtOnce))) {
		more, err := d.Pieces.LookUp(g, some)
		if err != nil {
			return nil, err
		}
		found = append(found, more...)
	}
	return found, nil
}
