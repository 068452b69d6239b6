package holder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/pace"
)

// ordersAtOnce is how many batches of one group wait for a turn at a time.
const ordersAtOnce = 16

var errStopping = errors.New("the server is stopping")

// repairer gets the pieces that this server lacks, whatever the reason (rule B6), and rebuilds shards for other
// holders. It knows nothing of cursors.
type repairer struct {
	courier
	depot  *depot
	codecs *stripe.Codecs
	// store is the holder's.
	store func([]pieces.Piece) []error
	// groups is locked for a group while it is repaired. Every member's arrivals name the same blobs, so the tasks that
	// follow them take turns, and a later one finds little left to do.
	groups locks[record.GroupID]

	mu sync.Mutex
	// orders counts the batches so far. Each begins with another member, so that all members share the work.
	orders int
	// helping counts the batches that it is rebuilding for others.
	helping                     int
	fetchedPieces, fetchedBytes int64

	rebuiltShards atomic.Int64
}

// outcome says why a repair has not made some pieces.
type outcome struct {
	survey
	// left has those pieces, by the step that the answers called for.
	left map[step][]record.BlobID
	// unmade has the pieces that the answers called for, and that a failure has left lacking.
	unmade []record.BlobID
}

// restore asks the members about some pieces of this server's slots, and gets those that the answers call for.
// If it returns nil or errAbsent, each piece is synced here, or is dead, or is in the outcome.
// A failure stops no other batch.
func (r *repairer) restore(c *config.Group, ids []record.BlobID) (o outcome, err error) {
	r.depot.blobs.await(r.Runtime, blobsOf(ids)) // a writer's or a coder's piece may be waiting for its sync
	defer r.groups.lock(r.Runtime, c.ID)()
	if ids, err = r.depot.lacking(c.ID, ids); err != nil || len(ids) == 0 {
		return o, err
	}
	if o.survey, err = r.survey(c, blobsOf(ids)); err != nil {
		return o, err
	}
	lacks := map[record.BlobID]record.PieceKinds{}
	for _, id := range slices.DeleteFunc(ids, r.depot.isDead) {
		lacks[id.Blob()] |= id.Kind().Set()
	}
	at := standpoint{self: r.Peers.Self, codes: r.Peers.Feed.Current().Codes(c), heardAll: o.unheard == nil}
	var wanted queue
	o.left = map[step][]record.BlobID{}
	for _, s := range o.blobs {
		for kind := range lacks[s.blob].All() {
			if next := plan(s, kind, at); next == fetch || next == rebuild {
				wanted.add(s, kind, next)
			} else {
				o.left[next] = append(o.left[next], s.blob.Piece(kind))
			}
		}
	}
	orders := wanted.orders(r.Batch)
	unfilled, failures := make([][]shown, len(orders)), make([]error, len(orders))
	eachIndex(r.Runtime, len(orders), ordersAtOnce, func(i int) { unfilled[i], failures[i] = r.fill(orders[i]) })
	for i, blobs := range unfilled {
		for _, s := range blobs {
			o.unmade = append(o.unmade, s.blob.Piece(orders[i].kind))
		}
	}
	return o, cmp.Or(failures...)
}

// fill gets the pieces of an order. Its results are those of inTurn.
func (r *repairer) fill(o order) (lacking []shown, _ error) {
	lead := r.nextLead()
	supplier := o.supplier(r.prefer(o.group(), lead))
	if o.step == rebuild && supplier != r.Peers.Self {
		// A member that has a piece of the blobs decodes them, so this server receives one shard and not k.
		var failure error
		o.blobs, failure = r.inTurn(o, supplier, o.bytes(), func(blobs []shown) ([]pieces.Piece, error) {
			return r.delegate(supplier, o.kind, blobs)
		})
		if !errors.Is(failure, errAbsent) {
			return o.blobs, failure // decoding here mends only a failure of that member
		}
	}
	bytes := o.bytes()
	if o.step == rebuild {
		supplier, bytes = 0, bytes*(o.group().Code.K+1)
	}
	return r.inTurn(o, supplier, bytes, func(blobs []shown) ([]pieces.Piece, error) {
		return r.obtain(o.kind, blobs, lead)
	})
}

// inTurn waits in the server's one queue of background work, gets an order's pieces and stores them.
// It returns the blobs whose piece is still lacking, and an error unless there are none. The error is errAbsent if
// only the members are to blame.
func (r *repairer) inTurn(
	o order, from config.ServerID, bytes int, get func([]shown) ([]pieces.Piece, error),
) (lacking []shown, failure error) {
	c := o.group()
	if r.whyPointless(c) == nil {
		rank := rankOf(r.Peers.Feed.Current().Redeploy, c, r.Peers.Self)
		defer r.Peers.Pacer.Turn(pace.Work{Class: urgency(o.spare), Rank: rank, Peer: uint64(from), Bytes: int64(bytes)})()
	}
	if err := r.whyPointless(c); err != nil {
		return o.blobs, err
	}
	var worthwhile []shown
	room := r.Pieces.Room()
	for _, s := range o.blobs {
		if int64(s.sizeOf(o.kind)) > room {
			failure = pieces.ErrFull
		} else if !r.depot.isDead(s.blob) {
			worthwhile = append(worthwhile, s)
		}
	}
	var stored []record.BlobID
	if len(worthwhile) > 0 {
		batch, unsupplied := get(worthwhile)
		if unsupplied != nil && !errors.Is(unsupplied, errAbsent) {
			unsupplied = fmt.Errorf("%w: %w", errAbsent, unsupplied)
		}
		var refusal error
		stored, refusal = r.keep(c, batch)
		release(batch)
		failure = cmp.Or(failure, refusal, unsupplied)
	}
	lacking = slices.DeleteFunc(slices.Clone(o.blobs), func(s shown) bool {
		return slices.Contains(stored, s.blob.Piece(o.kind)) || r.depot.isDead(s.blob)
	})
	if len(lacking) == 0 {
		return nil, nil
	}
	return lacking, cmp.Or(failure, errAbsent)
}

// whyPointless returns nil while a group's repair may go on. Once it has returned an error, it always does.
func (r *repairer) whyPointless(c *config.Group) error {
	if r.Tasks.Stopped() {
		return errStopping
	}
	if now := r.Peers.Feed.Current().Group(c.ID); now == nil || now.Epoch != c.Epoch {
		return errOldEpoch
	}
	return nil
}

// keep stores what repair has got. It returns the pieces that are synced, and the first reason why one is not.
func (r *repairer) keep(c *config.Group, batch []pieces.Piece) (stored []record.BlobID, refusal error) {
	if len(batch) == 0 {
		return nil, nil
	}
	needs := kindsFor(c, c.SlotsOf(r.Peers.Self))
	for _, p := range batch {
		assert.That(needs.Has(p.ID.Kind()), "repair has made a piece of kind %d, which no slot calls for", p.ID.Kind())
	}
	outcomes := r.store(batch)
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, p := range batch {
		if outcomes[i] == nil {
			stored = append(stored, p.ID)
			r.fetchedPieces++
			r.fetchedBytes += int64(sizeOf(p))
		}
	}
	return stored, cmp.Or(outcomes...)
}

func (r *repairer) nextLead() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.orders++
	return r.orders
}

// fetched returns what repair has stored since the start.
func (r *repairer) fetched() (count, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.fetchedPieces, r.fetchedBytes
}
