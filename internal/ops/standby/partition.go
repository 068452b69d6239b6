package standby

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

const (
	// passEvery is the time from a pass that has left nothing to read to the next.
	passEvery = 500 * time.Millisecond
	// saveEvery is also how often a lease is renewed.
	saveEvery = 500 * time.Millisecond
	// A paused server would hold a call for a minute. These bound the first attempt, and each further one has longer.
	passWait, saveWait = 4 * time.Second, 1500 * time.Millisecond

	// maxOwed is how many files a partition may owe and still begin a pass. A listing leaves half of that to passes.
	maxOwed  = 4096
	roomPoll = 20 * time.Millisecond
)

// partition follows some of the buckets. Passes, copies, listings and saves do not wait for one another.
type partition struct {
	*worker
	part   int
	toCopy *queue[*owedFile]
	toList *queue[*owedListing]
	// etag and stored are the ETag and the count of the last save that the standby is known to have taken.
	etag      string
	stored    uint64
	rollbacks int // the sight's, when the lease was taken

	mu sync.Mutex
	*progress
}

// follow takes a partition's lease, and works until it has lost that or the context ends.
func (w *worker) follow(ctx context.Context, part int) error {
	p, err := w.takeLease(ctx, part)
	if err != nil {
		return err
	}
	p.toCopy.add(p.Files...)
	p.toList.add(p.Listings...)
	working, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { p.runPasses(working) })
	tasks.Go(func() { p.toCopy.serve(working, w.copySlots, p.copy) })
	tasks.Go(func() { p.toList.serve(working, w.listSlots, p.list) })
	tasks.Go(func() { p.endRestores(working) })
	err = p.keepSaving(ctx)
	stop()
	tasks.Wait()
	if err != nil {
		return err
	}
	p.Worker = "" // so that another need not wait for the lease to end
	return p.save(context.WithoutCancel(ctx), saveWait)
}

func (w *worker) takeLease(ctx context.Context, part int) (*partition, error) {
	var last saved
	rollbacks := w.view.Load().rollbacks
	etag, err := w.To.load(ctx, partitionFile(part), &last)
	switch {
	case err != nil:
		return nil, err
	case last.Term > w.term:
		return nil, errPromoted
	case last.Term < w.term:
		last = saved{summary: summary{Term: w.term}}
	}
	last.Worker = w.name
	p := &partition{worker: w, part: part, etag: etag, stored: last.Saves, rollbacks: rollbacks, progress: resume(last)}
	p.toCopy, p.toList = newQueue[*owedFile](), newQueue[*owedListing]()
	return p, p.save(ctx, leaseFor)
}

// keepSaving returns nil once the context has ended.
func (p *partition) keepSaving(ctx context.Context) error {
	for failures := 0; pause(ctx, saveEvery); {
		switch err := p.save(context.WithoutCancel(ctx), saveWait<<min(failures, 2)); {
		case err == nil:
			failures = 0
		case errors.Is(err, errLeaseLost):
			return err
		default:
			failures++
			p.warn(ctx, "save a checkpoint", err)
		}
	}
	return nil
}

func (p *partition) save(ctx context.Context, wait time.Duration) error {
	p.mu.Lock()
	seen := p.view.Load().sight
	p.noteBreaks(seen.breaks)
	p.keepBuckets(seen.keptBuckets, p.part)
	p.noteRestores(seen, p.part)
	p.sum(seen)
	header, text, err := p.encode()
	p.mu.Unlock()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if seen.rollbacks != p.rollbacks {
		return p.withdraw(ctx)
	}
	etag, err := p.To.store(ctx, partitionFile(p.part), p.etag, header, text)
	if err == nil {
		p.noteStored(etag, p.Saves)
	}
	if !isOvertaken(err) {
		return err
	}
	var found summary
	switch etag, err := p.To.load(ctx, partitionFile(p.part), &found); {
	case err != nil:
		return err
	case found.Term < p.term && p.stored > 0, found.Term == p.term && found.Saves < p.stored:
		return p.withdraw(ctx)
	case found.Worker != p.name || found.Saves <= p.stored:
		return errLeaseLost
	default: // the answer to a save was lost
		p.noteStored(etag, found.Saves)
		return nil
	}
}

func (p *partition) noteStored(etag string, saves uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.etag, p.stored = etag, saves
}

// reopenAndSave returns once the standby no longer claims to have any write of a key.
func (p *partition) reopenAndSave(ctx context.Context, f *owedFile) error {
	p.mu.Lock()
	p.reopen(f)
	before := p.Saves
	p.mu.Unlock()
	for isSaved := false; !isSaved && pause(ctx, roomPoll); {
		p.mu.Lock()
		isSaved = p.stored > before
		p.mu.Unlock()
	}
	return ctx.Err()
}

// withdraw gives up the partition and all that it has claimed, since the standby has gone back (rule S5).
func (p *partition) withdraw(ctx context.Context) error {
	var found summary
	etag, err := p.To.load(ctx, partitionFile(p.part), &found)
	if err != nil || found.Term > p.term {
		return cmp.Or(err, errLeaseLost)
	}
	blank := saved{summary: summary{Term: p.term, Saves: max(p.Saves, found.Saves)}}
	header, text, err := blank.encode()
	if err == nil {
		_, err = p.To.store(ctx, partitionFile(p.part), etag, header, text)
	}
	return cmp.Or(err, errLeaseLost)
}

func (p *partition) runPasses(ctx context.Context) {
	for failures := 0; p.awaitRoom(ctx, maxOwed); {
		began := time.Now()
		more, err := p.pass(ctx, passWait<<min(failures, 2))
		if err != nil {
			failures++
			p.warn(ctx, "read the changes", err)
		} else {
			failures = 0
		}
		if !more {
			pause(ctx, passEvery-time.Since(began))
		}
	}
}

func followOf(part int) api.Follow { return api.Follow{Part: uint32(part), Parts: partitions} }

func (p *partition) pass(ctx context.Context, wait time.Duration) (more bool, _ error) {
	p.mu.Lock()
	request, under := api.Pass{Follow: followOf(p.part), Checkpoint: p.Checkpoint, Sent: now()}, p.Breaks
	p.Sent = later(p.Sent, request.Sent)
	p.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	passed, err := p.From.Store.Pass(ctx, request)

	p.mu.Lock()
	defer p.mu.Unlock()
	if remote.HasCode(err, "InvalidCheckpoint") {
		p.Checkpoint = nil
	}
	if err != nil || under != p.Breaks {
		return false, err
	}
	files, listings := p.take(passed)
	p.toCopy.add(files...)
	p.toList.add(listings...)
	return passed.More, nil
}

// now has no monotonic reading, so that it compares alike before and after it has been saved.
func now() time.Time { return time.Now().UTC() }

// awaitRoom reports whether the context has outlasted it.
func (p *partition) awaitRoom(ctx context.Context, most int) bool {
	for ctx.Err() == nil {
		p.mu.Lock()
		owed := len(p.files) - p.named
		p.mu.Unlock()
		if owed < most {
			return true
		}
		pause(ctx, roomPoll)
	}
	return false
}

func (p *partition) copy(ctx context.Context, f *owedFile) {
	p.mu.Lock()
	tried := cmp.Or(f.tried, now())
	f.copying, f.tried = true, tried
	hasLost, resolved, inherited := f.HasLost, p.Resolved, f.inherited || f.failures > 0
	p.mu.Unlock()

	var keptIn string
	v := p.view.Load()
	b, err := v.copyOf(f.Bucket, tried)
	if b != nil && v.inTheClear != nil {
		err = v.inTheClear
	} else if b != nil {
		j := p.jobOf(v, b, f.Key)
		j.HasLost, j.Resolved, j.Inherited = hasLost, resolved, inherited
		j.Reopen = func() error { return p.reopenAndSave(ctx, f) }
		err = p.copyKey(ctx, j)
	}
	switch {
	case err == nil, errors.Is(err, errNoBucketYet), errors.Is(err, errBucketWaits):
	case errors.Is(err, errKept), errors.Is(err, errHeld), errors.Is(err, errRemoved), remote.IsLost(err):
		keptIn = b.Name
		p.warn(ctx, "replace a file", err, "bucket", b.Name, "key", f.Key)
	default:
		p.warn(ctx, "copy a file", err, "bucket", b.Name, "key", f.Key)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if errors.Is(err, errKept) && v.Break == config.Doubted && v.breaks.Accepted >= p.Breaks.Accepted {
		p.FoundLoss, p.LossAfter = true, max(p.LossAfter, v.Standby.Site.Accepted)
	}
	f.waits = errors.Is(err, errRemoved) && v.breaks == p.Breaks
	if p.drops(err) {
		err = nil
	}
	switch {
	case err == nil && p.copied(f):
		p.toCopy.add(f)
	case err != nil && ctx.Err() == nil && p.failed(f, keptIn):
		time.AfterFunc(retryAfter(f.failures), func() { p.toCopy.add(f) })
	}
}

// drops reports whether to give up a debt that cannot be paid during a break. It would take the room of those that can,
// and everything is listed when the break ends. The caller holds the lock.
func (p *partition) drops(err error) bool {
	v := p.view.Load()
	return errors.Is(err, errBucketWaits) && p.Breaks.Open && v.breaks == p.Breaks
}
