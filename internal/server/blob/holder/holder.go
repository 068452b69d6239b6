package holder

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
)

const (
	// tick is how often a holder announces new pieces and looks at its disks.
	tick = 500 * time.Millisecond

	// maxPage bounds the work of one comparison, which a failure repeats.
	maxPage = 512

	defaultMemory = 64 << 20
	// memoryPerDrop makes the ids of recent drops take about a quarter as much as Options.Memory.
	memoryPerDrop = 512
)

// Options are the parts of a booted server that a Holder needs.
type Options struct {
	Runtime   env.Runtime
	Tasks     *env.Group
	Peers     *peers.Peers
	Pieces    *pieces.Store
	Inventory Keeper
	Log       *slog.Logger
	// Progressed is told of news that the controller waits for. It must not block.
	Progressed func()
	// Diskless is told, at every tick, that no disk works. Only a restart can bring one back.
	Diskless func(error)
	// Judge says which of some pieces are of blobs that a record names, and which are proven dead. It may leave any open.
	// unnamed counts the open ones whose owners have answered, and final those of them that no record from a backup can come to name.
	Judge func([]pieces.Info) (live, dead []record.BlobID, unnamed, final int64)
	// Memory bounds the bytes of the pieces that are being fetched, Page the blobs in one answer to a comparison,
	// and Batch the pieces in one message. Zero is the default.
	Memory      int64
	Page, Batch int
}

// Holder answers under the groups' epochs, follows the other members, and codes. It is safe for concurrent use.
type Holder struct {
	Options
	depot   *depot
	repair  *repairer
	courier courier
	codecs  stripe.Codecs
	wake    env.Signal
	own     wire.Mux // the holder's handlers alone, with no cache in front

	codedBlobs, codedBytes atomic.Int64
	// carefulUntil is for how long its coding asks the holders for room first. It is a time.Duration.
	carefulUntil    atomic.Int64
	codingCarefully locks[struct{}]
	// catchingUp is locked for a group while a page is compared under an epoch that is not finished.
	catchingUp locks[*group]

	// mu puts dropping a group in one order with the answers that depend on the config.
	mu sync.Mutex
	// applied is the config that groups reflects.
	applied *config.Config
	groups  []*group // those of which this server is a member, in order of id
	// newShards spares the index a look for every other member that shows a shard of the same blob.
	newShards recent[storedShard]
	stock     stock
	shedder   shedder
	// unreadable counts, as of the last tick, each group's pieces that a disk has failed to read. mendUnreadable has a task if rereading.
	unreadable map[record.GroupID]int64
	rereading  bool
	audiences  map[config.ServerID]*audience
	// newCopies has when each copy was stored, since the last tick.
	newCopies map[record.BlobID]time.Duration
	reports   uint64
}

// Open returns a holder that answers requests, and does no work of its own until Start.
func Open(o Options) (*Holder, error) {
	o.Memory = cmp.Or(o.Memory, defaultMemory)
	o.Page = min(cmp.Or(o.Page, maxPage), maxPage)
	o.Batch = min(cmp.Or(o.Batch, wire.BatchPieces), wire.BatchPieces)
	h := &Holder{Options: o, wake: o.Tasks.NewSignal()}
	h.audiences, h.newCopies = map[config.ServerID]*audience{}, map[record.BlobID]time.Duration{}
	h.newShards.limit = int(o.Memory / memoryPerDrop / 4)
	h.depot, h.courier = newDepot(&h.Options), courier{&h.Options, h.Handle}
	h.repair = &repairer{courier: h.courier, depot: h.depot, codecs: &h.codecs, store: h.store}
	h.repair.orders = int(o.Peers.Self) // so that the servers do not all begin with the same member
	h.Register(&h.own)
	o.Peers.Pacer.LimitTurns(int(o.Memory / record.MaxBlobSize))
	return h, errors.Join(stripe.SelfTest(), h.loadInventory())
}

// Start begins the background work, which ends with Options.Tasks.
func (h *Holder) Start() {
	h.Tasks.Go(h.run)
	h.Tasks.Go(func() {
		// Until the stored inventory has every disk, one that took a group could go unmissed.
		if h.SaveInventory() == nil {
			h.Pieces.StartMover()
		}
	})
}

// ConfigChanged does not block.
func (h *Holder) ConfigChanged() { h.wake.Notify() }

func (h *Holder) run() {
	for nextTick := h.Runtime.Elapsed(); !h.Tasks.Stopped(); h.wake.Wait(nextTick - h.Runtime.Elapsed()) {
		h.mu.Lock()
		h.reconcile()
		h.mu.Unlock()
		if now := h.Runtime.Elapsed(); now >= nextTick {
			nextTick = now + tick
			h.locked(h.noteCleared)
			h.announce()
			h.maintain()
			h.checkDisks()
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, g := range h.groups {
		g.end()
	}
}

func (h *Holder) locked(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
}

func (h *Holder) checkDisks() {
	var failures []error
	for _, d := range h.Pieces.Disks() {
		if d.Err == nil {
			return
		}
		failures = append(failures, d.Err)
	}
	h.Diskless(errors.Join(failures...))
}
