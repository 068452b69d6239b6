package holder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/turns"
)

// configWait is how long a request waits for a config that its sender has.
const configWait = 250 * time.Millisecond

var (
	errBehind   = errors.New("this server has not heard of the epoch")
	errOldEpoch = errors.New("the group has a later epoch")
	errNoSlot   = errors.New("this server has no slot for that in the group")
	errExcused  = errors.New("this server is about to be restarted")
	errSealed   = errors.New("the group is sealed")
	errSilent   = errors.New("this server has lost a disk of the group, and waits for a new epoch")
	errDropped  = errors.New("the blob has been dropped")
)

// replyTo returns the answer that stands for an outcome.
func replyTo(err error) *wire.Reply {
	status := wire.Failed
	switch {
	case err == nil:
		return &wire.Reply{}
	case errors.Is(err, errOldEpoch):
		status = wire.Redirect
	case errors.Is(err, turns.ErrRefused):
		status = wire.Overloaded
	case errors.Is(err, errBehind), errors.Is(err, errExcused), errors.Is(err, errSilent),
		errors.Is(err, pieces.ErrBusy), errors.Is(err, pieces.ErrUnreadable), errors.Is(err, pieces.ErrDiskFailed), errors.Is(err, pieces.ErrClosed):
		status = wire.NotReady
	case errors.Is(err, pieces.ErrFull):
		status = wire.Full
	case errors.Is(err, pieces.ErrNotFound), errors.Is(err, pieces.ErrCorrupt), errors.Is(err, errDropped):
		status = wire.Absent
	}
	return &wire.Reply{Status: status, Problem: err.Error()}
}

// enter catches up with an epoch, and returns the group if that epoch is the latest that this server knows.
func (h *Holder) enter(id record.GroupID, epoch config.Epoch) (*config.Group, error) {
	h.Peers.Feed.Await(config.Version(epoch), configWait)
	return h.under(id, epoch)
}

// under takes mu, so that any decision to drop the group under an earlier config has reached the store by its return.
func (h *Holder) under(id record.GroupID, epoch config.Epoch) (*config.Group, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	cfg := h.Peers.Feed.Current()
	g := cfg.Group(id)
	switch {
	case cfg.GroupDeleted(id):
		return nil, errOldEpoch
	case g == nil || g.Epoch < epoch:
		return nil, errBehind
	case g.Epoch > epoch:
		return nil, errOldEpoch
	case h.isSilent(g):
		return nil, errSilent
	}
	return g, nil
}

// within runs a step of an answer that counts only under an epoch.
//
// The check after the step is the one that safety needs. The store shows a piece once it is synced, so a copy that passes it
// is shown to every comparison of a later epoch. And a group whose disk was lost starts again only in a later epoch, so
// an answer that passes it does not come from the empty disk.
func (h *Holder) within(id record.GroupID, epoch config.Epoch, step func(*config.Group) error) error {
	g, err := h.enter(id, epoch)
	if err != nil {
		return err
	}
	outcome := step(g)
	if _, err := h.under(id, epoch); err != nil {
		return err
	}
	return outcome
}

// putCopy is the holder's half of rule B1.
func (h *Holder) putCopy(put *wire.PutCopy, data buffer.Buffer, left time.Duration) *wire.Reply {
	reply := replyTo(h.within(put.Blob.Group(), put.Epoch, func(g *config.Group) error {
		if g.Sealed {
			return errSealed
		}
		if put.Blob.IsShard() || !h.hasSlotFor(g, put.Blob) {
			return errNoSlot
		}
		// An excuse that comes later begins an epoch, so this answer would not count.
		if slices.Contains(h.Peers.Feed.Current().Excused(), h.Peers.Self) {
			return errExcused
		}
		return h.storeWithin([]pieces.Piece{{ID: put.Blob, Key: put.Key, Sums: put.Sums, Data: data}}, left)[0]
	}))
	reply.Room = h.Pieces.Room()
	return reply
}

// store returns nil for each piece that is synced. The pieces are of one group, and there is at least one.
// Attempts at one blob take turns, so that a piece is written once.
func (h *Holder) store(batch []pieces.Piece) []error { return h.storeWithin(batch, 0) }

// storeWithin waits for the disk before it locks anything, so a blob that is dropped meanwhile is never written.
func (h *Holder) storeWithin(batch []pieces.Piece, patience time.Duration) []error {
	turn, err := h.Pieces.AwaitTurn(batch, pieces.Asker{Bucket: batch[0].Key.Bucket, Patience: patience})
	if err != nil {
		return slices.Repeat([]error{err}, len(batch))
	}
	id := batch[0].ID.Group()
	defer h.depot.lock(idsOf(batch)...)()
	var g *group
	h.locked(func() { g = h.group(id) })
	outcomes := h.depot.put(batch)
	turn.Leave()
	if !slices.Contains(outcomes, nil) {
		return outcomes
	}
	var kinds record.PieceKinds
	h.mu.Lock()
	for i, p := range batch {
		if outcomes[i] != nil {
			continue
		}
		kinds |= p.ID.Kind().Set()
		if p.ID.IsShard() {
			h.newShards.add(storedShard{g, p.ID})
		} else {
			h.newCopies[p.ID] = h.Runtime.Elapsed()
		}
	}
	for kind := range kinds.All() {
		h.noteArrival(id, kind)
	}
	h.mu.Unlock()
	unlisted := h.awaitListed(id)
	for i := range outcomes {
		outcomes[i] = cmp.Or(outcomes[i], unlisted)
	}
	return outcomes
}

// storedShard is a shard that has been stored during the life of a group value. While Holder.newShards has it, the
// shard is synced, or dead, or listed as lost.
type storedShard struct {
	group *group
	id    record.BlobID
}

// drop is the member's half of rule B4: every piece of the blobs goes.
func (h *Holder) drop(d *wire.Drop) *wire.Reply {
	if slices.ContainsFunc(d.Blobs, record.BlobID.IsShard) {
		return wire.Fail(errors.New("no record names a shard, so only a blob can be shown to be dead"))
	}
	reply := replyTo(h.depot.drop(d.Blobs, h.kindsHere))
	reply.Room = h.Pieces.Room()
	reply.NoRoom = reply.Room < record.MaxBlobSize
	return reply
}

func askerOf(req *wire.Request) pieces.Asker {
	return pieces.Asker{Bucket: req.Team(), Patience: req.Left}
}

// getCopy needs no epoch, since a piece never changes and a missing one proves nothing (rule B3).
func (h *Holder) getCopy(get *wire.GetCopy, a pieces.Asker) *wire.Reply {
	if get.From < 0 || get.From >= min(get.To, record.MaxBlobSize) {
		return wire.Fail(fmt.Errorf("bytes %d to %d are no part of a blob", get.From, get.To))
	}
	blocks, err := h.Pieces.Read(get.Blob, int(get.From), int(min(get.To, record.MaxBlobSize)-get.From), a)
	if err != nil {
		return replyTo(err)
	}
	return &wire.Reply{Sums: blocks.Sums, Payload: blocks.Buffer}
}

func (h *Holder) compare(from config.ServerID, c *wire.Compare) *wire.Reply {
	var page pieces.Arrivals
	err := h.within(c.Group, c.Epoch, func(*config.Group) (err error) {
		page, err = h.arrivalsSince(c.Group, c.After, h.Page)
		return err
	})
	if err != nil {
		return replyTo(err)
	}
	h.locked(func() { h.noteSent(from, c.Group, &page.Next) })
	info, _ := h.Pieces.Group(c.Group) // these only decide when a piece is fetched
	return &wire.Reply{Arrivals: &wire.Arrivals{
		Blobs: page.IDs, Next: page.Next, More: page.More,
		Head: info.Head, Pieces: info.Count(record.Copy), Shards: slices.Max(info.Shards.ByNumber[:]),
	}}
}

// arrivalsSince starts from the beginning if the store cannot prove that the position is in its history.
func (h *Holder) arrivalsSince(id record.GroupID, after record.Position, limit int) (pieces.Arrivals, error) {
	page, err := h.Pieces.Since(id, after, limit)
	if errors.Is(err, pieces.ErrVoid) {
		page, err = h.Pieces.Since(id, record.Position{}, limit)
	}
	return page, err
}

func (h *Holder) fetchPiece(f *wire.FetchPiece) *wire.Reply {
	var p pieces.Piece
	err := h.within(f.Blob.Group(), f.Epoch, func(*config.Group) (err error) {
		p, err = h.Pieces.Get(f.Blob)
		return err
	})
	if err != nil {
		p.Data.Release()
		return replyTo(err)
	}
	return &wire.Reply{Key: &p.Key, Sums: p.Sums, Payload: p.Data}
}
