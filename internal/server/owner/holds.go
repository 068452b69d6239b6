package owner

import (
	"maps"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// maxHolds bounds the files that downloads hold on one server. Past it, the server says that it cannot tell which are held.
const maxHolds = 1 << 16

// holds are the files that downloads are reading, each with the time at which its hold lapses.
type holds struct {
	mu            sync.Mutex
	files         map[record.Key]map[record.BlobID]time.Duration
	count         int
	nextPurge     time.Duration
	overflowUntil time.Duration
	// aged is a config that this server has had for wire.HoldHeard. recent takes its place once that is true of it too.
	aged, recent *config.Config
	recentSince  time.Duration
}

// RenewHolds keeps some files from being released for a little longer, and says which of those asked about are held.
func (o *Owner) RenewHolds(req *wire.Downloads) *wire.Reply {
	now := o.Runtime.Elapsed()
	o.holds.renew(req.Holds, now)
	if len(req.Asked) == 0 {
		return &wire.Reply{}
	}
	found := &wire.InspectReply{}
	for _, k := range req.Asked {
		found.Findings = append(found.Findings, wire.Finding{Held: o.holds.mayCover(k, now)})
	}
	return &wire.Reply{Inspect: found}
}

// UnreadInDeletedBucket reports whether no download is reading any blob of a key whose bucket has been deleted.
// Such a key has no owners, so downloads tell every server. That takes them a moment.
func (o *Owner) UnreadInDeletedBucket(k record.Key) bool {
	now := o.Runtime.Elapsed()
	aged := o.holds.age(o.Feed.Current(), now)
	heard := aged != nil && k.Bucket <= aged.LastBucket && aged.Bucket(k.Bucket) == nil
	return heard && !o.holds.mayCover(k, now)
}

// mayCover reports whether a download may be reading any blob of a key.
func (h *holds) mayCover(k record.Key, now time.Duration) bool {
	return h.overflowed(now) || h.covers(&wire.Question{Key: k}, &record.Record{}, now)
}

func (h *holds) age(current *config.Config, now time.Duration) (aged *config.Config) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.recent == nil || now-h.recentSince >= wire.HoldHeard {
		h.aged, h.recent, h.recentSince = h.recent, current, now
	}
	return h.aged
}

func (h *holds) renew(files []wire.FileHold, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now >= h.nextPurge {
		h.purge(now)
	}
	for _, f := range files {
		ofKey := h.files[f.Key]
		if _, known := ofKey[f.First]; !known {
			if h.count == maxHolds {
				h.overflowUntil = now + wire.HoldLasts
				continue
			}
			h.count++
		}
		if ofKey == nil {
			ofKey = map[record.BlobID]time.Duration{}
			h.files[f.Key] = ofKey
		}
		ofKey[f.First] = now + wire.HoldLasts
	}
}

func (h *holds) purge(now time.Duration) {
	if h.files == nil {
		h.files = map[record.Key]map[record.BlobID]time.Duration{}
	}
	h.count, h.nextPurge = 0, now+wire.HoldHeard
	for k, ofKey := range h.files {
		maps.DeleteFunc(ofKey, func(_ record.BlobID, until time.Duration) bool { return until <= now })
		h.count += len(ofKey)
		if len(ofKey) == 0 {
			delete(h.files, k)
		}
	}
}

// covers reports whether a download may be reading the blobs of a question. present is the key's record.
func (h *holds) covers(q *wire.Question, present *record.Record, now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if name := record.ParseName(q.Key.Name); name.Kind == record.PartName {
		return h.files[record.Key{Bucket: q.Key.Bucket, Name: name.Upload.Name()}][record.BlobID{}] > now
	}
	if q.Whole {
		return h.files[q.Key][q.Blobs[0]] > now
	}
	for first, until := range h.files[q.Key] {
		if until > now && (len(present.Blobs) == 0 || present.Blobs[0].ID != first) {
			return true
		}
	}
	return false
}

func (h *holds) overflowed(now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now < h.overflowUntil
}
