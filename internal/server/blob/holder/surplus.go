package holder

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// This file is rules B9(b) and D4: what becomes of a piece that none of this server's slots has called for since the last complete epoch.
//
// That the group has completed without this server proves nothing of any one blob. The server may have been given up, beside a fault
// that nobody had seen, or its disk may have been away, or be a backup. So each piece stays until one of these is known:
//
//   - the holders whose slots call for it show it, or it is a copy and they show the whole stripe;
//   - the owners of its key prove its blob dead;
//   - a record names its blob, and those holders have taken the piece from here.

const (
	// A group that keeps some such pieces is looked at again after shedAgainAfter, or after shedShare times as long as that took.
	shedAgainAfter = time.Second
	shedShare      = 4
)

var (
	errUndecided = errors.New("nothing shows yet whether a record names the blob")
	errRepairing = errors.New("the holders have yet to finish the epoch")
	errStranded  = errors.New("a record names the blob, and the group cannot take the piece")
)

// shedder is the state of the work on surplus pieces. Holder.mu guards it.
type shedder struct {
	running bool
	// kept has the groups of which the last pass had to keep some.
	kept map[record.GroupID]keptGroup
}

type keptGroup struct {
	until time.Duration
	// stranded says that the group must be revived to take a live piece. code is that of the piece, if it is a shard.
	stranded bool
	code     config.Code
	// unnamed counts those that no holder has and no record was found to name. Only the proof is missing, which can take until a renewal.
	// final counts those of them whose routes take no more records from backups.
	unnamed, final int64
}

// Stranded returns the groups that are deleted, sealed or too narrow, and of which this server has a live piece. It does not block.
func (h *Holder) Stranded() (groups []wire.GroupCode) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(h.shedder.kept)) {
		if kept := h.shedder.kept[id]; kept.stranded {
			groups = append(groups, wire.GroupCode{Group: id, Code: kept.code})
		}
	}
	return groups
}

// shedSurplus starts a task for the groups that have such pieces. The caller holds mu.
func (h *Holder) shedSurplus() {
	if h.shedder.running {
		return
	}
	cfg, kept := h.Peers.Feed.Current(), map[record.GroupID]keptGroup{}
	var due []record.GroupID
	for _, id := range h.Pieces.Groups() {
		if h.surplusKinds(cfg, id) == 0 {
			continue
		}
		kept[id] = h.shedder.kept[id]
		if h.Runtime.Elapsed() >= kept[id].until {
			due = append(due, id)
		}
	}
	h.shedder.kept = kept
	if len(due) > 0 {
		h.runAlone(&h.shedder.running, func() {
			// In step with the ticks, the sweep's test could always find a floor too young.
			h.Tasks.Sleep(time.Duration(h.Runtime.Uint64() % uint64(tick)))
			for _, id := range due {
				h.shedGroup(id)
			}
		})
	}
}

// surplusKinds returns none for a group that the config has never had.
func (h *Holder) surplusKinds(cfg *config.Config, id record.GroupID) record.PieceKinds {
	info, _ := h.Pieces.Group(id) // a failed disk holds nothing
	if c := cfg.Group(id); c != nil {
		return info.Kinds() &^ kindsFor(c, c.SlotsHeld(h.Peers.Self))
	}
	if cfg.GroupDeleted(id) {
		return info.Kinds()
	}
	return 0
}

// shedding is one pass over a group's surplus pieces.
type shedding struct {
	*Holder
	id record.GroupID
	// config is nil if the group has been deleted.
	config *config.Group
	keptGroup
	// why is the first reason for which a piece has stayed.
	why error
	// unheard says that some holder could not be read.
	unheard bool
}

func (h *Holder) shedGroup(id record.GroupID) {
	began, cfg := h.Runtime.Elapsed(), h.Peers.Feed.Current()
	s := &shedding{Holder: h, id: id, config: cfg.Group(id)}
	for kind := range h.surplusKinds(cfg, id).All() {
		s.why = cmp.Or(s.shed(kind), s.why)
	}
	now := h.Runtime.Elapsed()
	if s.why != nil {
		h.Log.Debug("surplus pieces stay for now", "group", id, "error", s.why)
		wait := shedAgainAfter
		if s.unnamed > 0 {
			// Floors rise at a steady rate. After a steady wait, every pass could miss the time in which the proof can be had.
			wait = env.Jitter(h.Runtime, 2*wait)
		}
		s.until = now + max(wait, shedShare*(now-began))
	}
	h.locked(func() { h.shedder.kept[id] = s.keptGroup })
}

// shed goes through the pieces of one kind, a page at a time. Their ids are a range.
func (s *shedding) shed(kind record.PieceKind) error {
	for after := record.NewBlobID(s.id, 0, 0).Piece(kind); !s.Tasks.Stopped(); {
		page, err := s.Pieces.List(s.id, after, s.Page)
		var ids []record.BlobID
		for _, e := range page {
			if e.ID.Kind() == kind {
				ids = append(ids, e.ID)
			}
		}
		if err != nil || len(ids) == 0 {
			return err
		}
		if err := s.shedPage(ids); err != nil {
			return err
		}
		after = ids[len(ids)-1]
	}
	return nil
}

// shedPage fails only if the next page would too.
func (s *shedding) shedPage(ids []record.BlobID) error {
	safe, doubtful, err := s.compareSurplus(ids)
	if err != nil {
		return err
	}
	live, dead := s.judge(doubtful)
	var failure error
	for i := 0; i < len(live) && failure == nil; i++ {
		switch err := s.handBack(live[i]); {
		case err == nil:
			safe = append(safe, live[i])
		case errors.Is(err, pieces.ErrUnreadable):
			s.why = cmp.Or(s.why, err)
		default:
			failure = err
		}
	}
	if len(live)+len(dead) < len(doubtful) {
		s.why = cmp.Or(s.why, errUndecided)
	}
	return cmp.Or(s.Pieces.Drop(dead...).Wait(), s.dropShed(safe), failure)
}

// compareSurplus returns the pieces that the holders do not need from here, and those that they may.
// It leaves out those that they can have from each other, until the group is at rest.
func (s *shedding) compareSurplus(ids []record.BlobID) (safe, doubtful []record.BlobID, _ error) {
	c, kind := s.config, ids[0].Kind()
	if c == nil || !hasKind(c, kind) {
		return nil, ids, nil
	}
	found, err := s.courier.survey(c, blobsOf(ids))
	if err != nil {
		return nil, nil, err
	}
	s.unheard = s.unheard || found.unheard != nil
	at := standpoint{self: s.Peers.Self, surplus: kind.Set(), heardAll: found.unheard == nil}
	for i, b := range found.blobs {
		switch plan(b, kind, at) {
		case drop:
			safe = append(safe, ids[i])
		case handBack:
			doubtful = append(doubtful, ids[i])
		default:
			s.why = cmp.Or(s.why, found.unheard, errRepairing)
		}
	}
	return safe, doubtful, nil
}

// judge leaves open a piece whose key cannot be read.
func (s *shedding) judge(ids []record.BlobID) (live, dead []record.BlobID) {
	var infos []pieces.Info
	for _, id := range pace.Paced(s.Peers.Pacer, pace.Chore, ids) {
		if info, err := s.Pieces.Stat(id); err == nil {
			infos = append(infos, info)
		}
	}
	if len(infos) == 0 {
		return nil, nil
	}
	live, dead, unnamed, final := s.Judge(infos)
	if !s.unheard {
		s.unnamed += unnamed
		s.final += final
	}
	return live, dead
}

// handBack returns nil once each holder whose slot calls for a piece has synced it, or knows that it is dead.
func (s *shedding) handBack(id record.BlobID) error {
	defer s.Peers.Pacer.Turn(pace.Work{Class: pace.LastCopy, Bytes: record.MaxBlobSize})()
	p, err := s.Pieces.Get(id)
	defer p.Data.Release()
	if isGone(err) {
		return nil // there is nothing left to keep
	} else if err != nil {
		return err
	}
	c, code := s.config, config.Code{}
	if id.IsShard() {
		code = stripe.CodeOf(p.Data.Bytes())
	}
	if c == nil || c.Sealed || id.IsShard() && code != c.Code {
		s.stranded, s.code = true, cmp.Or(code, s.code)
		return errStranded
	}
	var failure error
	for _, holder := range holdersOf(c, id.Kind()) {
		if err := s.courier.sendAlone(c, holder, p); !errors.Is(err, errDropped) {
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

// dropShed checks the epoch again, in one step with the drop, since a slot may have come back.
//
// The stored cursors go first. They may date from when this server had the slot, and would hold again if it came back.
func (s *shedding) dropShed(ids []record.BlobID) error {
	c := s.config
	if len(ids) == 0 || c == nil {
		return nil
	}
	s.mu.Lock()
	s.reconcile()
	if now := s.Peers.Feed.Current().Group(c.ID); now == nil || now.Epoch != c.Epoch {
		s.mu.Unlock()
		return errOldEpoch
	}
	done := s.Pieces.QueueValue(c.ID, nil)
	if done.Err() == nil {
		done = s.Pieces.Drop(ids...)
	}
	if g := s.group(c.ID); g != nil {
		g.unsaved = true
	}
	s.mu.Unlock()
	return done.Wait()
}
