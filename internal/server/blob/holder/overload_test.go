package holder

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

const backlog = 300

// overloadedRig has a backlog of copies, on busy servers whose disks are always in the middle of a slow sync.
func overloadedRig(t *testing.T, sync time.Duration) wideRig {
	// The files grow in the product's steps. In the rig's small ones, most frames would wait for a second sync.
	r := newWideRig(t, 5, 4, fullSize, func(r *rig) { r.ahead = 16 << 20 })
	r.save(backlog)
	r.wait(time.Second) // so that all are due at once
	r.setSyncTime(sync, r.servers...)
	var serve func()
	serve = func() {
		for _, id := range r.group().Holders {
			h := r.server(id).holder
			h.Peers.Pacer.CountRequest()
			h.Pieces.QueueValue(1, nil)
		}
		r.After(100*ms, serve)
	}
	serve()
	r.forgetSent()
	r.codeAfter(time.Second)
	return r
}

func (r wideRig) hasCodedAll() bool {
	info, _ := r.coder().holder.Pieces.Group(1)
	return info.Count(record.Copy) == 0
}

func TestCodingKeepsUpWhileEverySyncIsSlow(t *testing.T) {
	for _, sync := range []time.Duration{400 * ms, 1500 * ms, slowSync} {
		r := overloadedRig(t, sync)
		// A sync takes about 50 puts or 170 drops, so the backlog needs eight.
		r.within(2*time.Second+10*sync, "coding, with syncs of "+sync.String(), r.hasCodedAll)
		if n := r.count(from(r.coder(), putShards)); n > backlog*(r.codec.Width()-1) {
			t.Errorf("stuck: with syncs of %v, the coder has sent %d shards", sync, n)
		}
		if n := r.count(putShards) - r.count(from(r.coder(), putShards)); n > 0 {
			t.Errorf("with syncs of %v, others have sent %d shards beside the coder", sync, n)
		}
		if n := r.count(fetches); n > 0 {
			t.Errorf("with syncs of %v, repair has fetched %d pieces", sync, n)
		}
	}
}

func TestAHolderThatSeemsDownForAMomentDoesNotSlowCodingAfterwards(t *testing.T) {
	r := overloadedRig(t, 100*ms)
	r.coder().holder.Batch = smallPage // so that most batches have yet to begin
	r.within(aWhile, "the coder's start", func() bool { return r.count(putShards) > 0 })
	for _, down := range [][]config.ServerID{{r.holder(8).id}, nil} {
		r.coder().holder.Peers.HearUnfit(down)
		r.coder().holder.Peers.HearFleet(&wire.Fleet{Down: down})
		r.wait(time.Second)
	}
	r.within(codersPause+aWhile, "coding", r.hasCodedAll)
	r.save(1)
	r.wait(2 * time.Second)
	if n := r.count(func(p *world.Packet) bool { return p.Request.ShardRoom != nil }); n > 0 {
		t.Errorf("stuck: it codes one batch at a time, and has asked for room %d times", n)
	}
}

func TestAShardThatIsSentAgainWaitsForNoSync(t *testing.T) {
	r := newWideRig(t, 3, 3)
	b := r.save(1)
	r.plant(b, 5)
	r.setSyncTime(slowSync, r.holder(5))
	r.holder(5).holder.Pieces.QueueValue(1, nil) // so that a sync is under way
	began := r.Elapsed()
	r.plant(b, 5)
	if took := r.Elapsed() - began; took > 10*ms {
		t.Errorf("it took %v", took)
	}
}
