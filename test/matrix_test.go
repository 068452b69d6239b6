package test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

type fault string

const (
	killed    fault = "kill"
	paused    fault = "pause"
	cutOff    fault = "partition"
	deafened  fault = "deaf" // it sends and hears nothing
	muted     fault = "mute" // it hears and nothing that it sends arrives
	oldDisk   fault = "old-disk"
	emptyDisk fault = "empty-disk"
)

// role is the victim's part in the handover of the hottest bucket.
type role string

const (
	oldOwner    role = "old-owner"
	newOwner    role = "new-owner"
	coordinator role = "coordinator" // it owns neither window
	holder      role = "holder"      // it has blobs of that bucket, and owns no route that changes hands
	controller  role = "controller"
)

// moment counts from when the fastest clock reaches the boundary. That opens the window, and the few routes of these
// tests are complete some hundred milliseconds later.
type moment struct {
	name  string
	delay time.Duration
}

var before, at, after = moment{"before", -100 * time.Millisecond}, moment{"at", 0}, moment{"after", 40 * time.Millisecond}

type trial struct {
	fault  fault
	role   role
	moment moment
}

// quickTrials run without the build tag "faults". They cover every fault, role and moment.
func quickTrials() []trial {
	return []trial{
		{killed, newOwner, at}, {killed, controller, before}, {paused, oldOwner, at}, {cutOff, coordinator, at},
		{deafened, newOwner, before}, {muted, newOwner, after}, {oldDisk, oldOwner, at}, {emptyDisk, oldOwner, before},
		{emptyDisk, holder, at},
	}
}

// Under checked load every route replaces all three owners, and one process suffers one fault near the boundary.
// No promise may break, no call may fail, and the cluster must end up whole.
func TestOneFaultAtABoundary(t *testing.T) {
	t.Parallel()
	for _, f := range []fault{killed, paused, cutOff, deafened, muted, oldDisk, emptyDisk} {
		for _, r := range []role{oldOwner, newOwner, coordinator, holder, controller} {
			for _, m := range []moment{before, at, after} {
				if tr := (trial{f, r, m}); fullMatrix || slices.Contains(quickTrials(), tr) {
					t.Run(fmt.Sprintf("%s_%s_%s", f, r, m.name), func(t *testing.T) {
						share(t)
						tr.run(t, startCluster)
					})
				}
			}
		}
	}
}

func (tr trial) run(t *testing.T, start func(*testing.T, local.Options) *cluster) {
	options, links := forgetful(), &network{t: t}
	if tr.fault == cutOff || tr.fault == deafened || tr.fault == muted {
		options.Adjust = links.adopt
	}
	c := start(t, options)
	l := c.startBothLoads()
	c.awaitFloorRise(l.hot)

	old := c.owners(l.hot)
	order := api.Move{Routes: bothLoadsRoutes, Replace: 3, In: 5 * time.Second}
	if tr.role == holder {
		// The victim can be chosen only once the heirs are known, and the other routes must then be ordered for the same instant.
		order.Routes, order.Bucket, order.In = 0, l.hot, 20*time.Second
	}
	plan := c.move(order)
	heirs := c.owners(l.hot)
	others := c.serversBut(slices.Concat(old, heirs)...)
	victim := map[role]string{oldOwner: old[0], newOwner: heirs[0], coordinator: others[0], controller: c.controller()}[tr.role]
	if tr.role == holder {
		victim = c.busiestHolder(l.hot, others)
		c.moveRoutesWithout(victim, slices.Concat(l.bench.Buckets()[1:], l.versioned.bench.Buckets()), plan.Start)
		// A window's owners are fixed 3 s ahead. Later than that, the victim may keep a route, and the fault may miss its moment.
		if left := time.Until(plan.Start); left < 3*time.Second {
			t.Fatalf("the moves were ordered only %v before their boundary", left)
		}
	}
	verifyUploads := c.keepUploading(l.hot, c.serversBut(victim))
	var backup string
	if tr.fault == oldDisk {
		backup = c.copyDisk(victim)
	}
	time.Sleep(time.Until(opening(plan).Add(tr.moment.delay)))

	c.logf("%s: %s; the hot bucket goes from %v to %v", tr.fault, victim, old, heirs)
	switch tr.fault {
	case killed:
		c.kill(victim)
		time.Sleep(outage)
		c.restart(victim)
	case paused:
		must(t, c.Pause(victim))
		time.Sleep(outage)
		must(t, c.Resume(victim))
	case cutOff, deafened, muted:
		heal := links.partition(&cut{victim: victim, pid: c.PID(victim), deaf: tr.fault != muted, mute: tr.fault != deafened})
		time.Sleep(outage)
		heal()
	case oldDisk, emptyDisk: // it comes straight back, while the handover still needs what it has lost
		c.kill(victim)
		c.wipe(victim)
		if tr.fault == oldDisk {
			must(t, os.CopyFS(c.Process(victim).Dir, os.DirFS(backup)))
		}
		c.restart(victim)
	}

	c.awaitComplete()
	c.awaitFloorRise(l.hot)
	if now := c.owners(l.hot); !slices.Equal(now, heirs) {
		t.Errorf("the hot bucket is with %v, not %v", now, heirs)
	}
	verifyUploads()
	l.serverFails = tr.role != controller
	l.verifyUnharmed()
	if tr.role == controller {
		c.proveMember(victim)
	}
}

// busiestHolder returns the candidate that has the most blobs of a bucket's files.
func (c *cluster) busiestHolder(bucket string, candidates []string) string {
	u, blobs := c.user(candidates[0]), map[string]int{}
	must(c.t, u.put(bucket, "spread", content(0, 8<<20)))                                                      // so that there is one, whatever sizes the load has drawn
	page, err := u.sdk.ListObjectsV2(u.ctx, &s3.ListObjectsV2Input{Bucket: &bucket, MaxKeys: new(int32(200))}) // a full fleet has thousands
	must(c.t, err)
	for _, file := range page.Contents {
		at, err := c.operator.Locate(bucket, *file.Key)
		if err != nil {
			continue // the load has deleted it
		}
		for _, b := range at.Blobs {
			for _, server := range b.Copies {
				blobs[server]++
			}
		}
	}
	busiest := slices.MaxFunc(candidates, func(a, b string) int { return blobs[a] - blobs[b] })
	if blobs[busiest] == 0 {
		c.t.Fatalf("none of %v has a blob of %s", candidates, bucket)
	}
	return busiest
}

// moveRoutesWithout replaces all three owners of those buckets that neither have the server nor would get it.
func (c *cluster) moveRoutesWithout(server string, buckets []string, start time.Time) {
	for _, bucket := range buckets {
		if slices.Contains(c.owners(bucket), server) {
			continue
		}
		plan := c.move(api.Move{Bucket: bucket, Replace: 3, At: start})
		if slices.Contains(c.owners(bucket), server) {
			_, err := c.operator.Cancel(plan.Plan)
			must(c.t, err)
		}
	}
}

// opening returns the true time at which the fastest clock of a forgetful cluster reaches the plan's start.
func opening(plan *api.Moved) time.Time { return plan.Start.Add(-storm.Skew / 2) }

// copyDisk takes what a snapshot of the process's volume would hold.
func (c *cluster) copyDisk(name string) string {
	backup := c.t.TempDir()
	must(c.t, c.Pause(name))
	must(c.t, errors.Join(os.CopyFS(backup, os.DirFS(c.Process(name).Dir)), c.Resume(name)))
	return backup
}

// controller returns the name of the control member that leads.
func (c *cluster) controller() (name string) {
	s, err := secret.Load(c.SecretFile)
	must(c.t, err)
	network := rpc.NewClient(s.TLS())
	defer network.Close()
	c.eventually(func() error {
		for _, name = range c.controls() {
			reply, err := wire.Call(env.Real(0), network, c.Process(name).Address, &wire.Request{Latest: &wire.Latest{}}, time.Second)
			if err == nil && reply.Status == wire.OK {
				return nil
			}
		}
		return errors.New("no control member leads")
	})
	return name
}

// proveMember checks that a control member has a vote again: with another one paused, the config can still change.
func (c *cluster) proveMember(name string) {
	other := slices.DeleteFunc(c.controls(), func(n string) bool { return n == name })[0]
	c.eventually(func() error {
		must(c.t, c.Pause(other))
		_, err := c.operator.Move(api.Move{Routes: 1, In: time.Hour})
		must(c.t, c.Resume(other))
		if err != nil {
			time.Sleep(outage) // it needs both others to rejoin
		}
		return err
	})
}
