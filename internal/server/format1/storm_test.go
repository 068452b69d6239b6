package format1_test

import (
	"bytes"
	"flag"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/format1disk"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
)

var seeds = flag.Uint64("seeds", 24, "how many random upgrades to run")

const (
	stormKeys   = 12
	stormLength = 8 * time.Second
)

// key is what clients know of one key.
type key struct {
	name    string
	written bool // clients write to it in the storm
	// mayBeAbsent is false while the key is known to have had a file that nobody has tried to delete.
	mayBeAbsent bool
	// least is the highest origin that any finished request has seen.
	least record.Ballot
	// old has the records that format 1 wrote, by origin.
	old map[record.Ballot]record.Meta
}

// TestRandomUpgrades starts from random states of format 1, and migrates under power cuts, lost messages, moves and writes.
func TestRandomUpgrades(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed)
			var keys []*key
			for i := range stormKeys {
				keys = append(keys, c.drawKey(fmt.Sprint("k", i)))
			}
			c.upgrade(c.drawWindows(), c.nodes[c.IntN(servers)])
			c.storm(keys)
			c.awaitMigration()
			// Long enough for the sweep to take whatever it takes for garbage.
			c.Run(15 * time.Second)
			for _, k := range keys {
				n := world.Pick(c.World, c.nodes...)
				c.do(n.process, func() error { return c.checkedRead(n, k) })
			}
		})
	}
}

func (c *cluster) drawContent() []byte {
	size := world.Pick(c.World, 0, 100, blobSize, blobSize, blobSize, blobSize, blobSize, format1disk.ChunkSize+1)
	if size == 0 {
		return nil
	}
	return content(c.Uint64(), size)
}

// someOwners returns at least so many of the three old owners.
func (c *cluster) someOwners(least int) (owners []*node) {
	for _, i := range c.Perm(3)[:least+c.IntN(4-least)] {
		owners = append(owners, c.nodes[i])
	}
	return owners
}

// drawKey leaves garbage, an acknowledged value, and perhaps a later write that reached one owner.
func (c *cluster) drawKey(name string) *key {
	k := &key{name: name, written: c.Chance(0.4), old: map[record.Ballot]record.Meta{}}
	garbage := content(c.Uint64(), blobSize)
	giveBytes(name, c.oldRecord(1, garbage), garbage, c.someOwners(0)...)
	store := func(counter uint64, owners []*node) record.Ballot {
		data := c.drawContent()
		r := c.oldRecord(counter, data)
		giveRecord(name, r, owners...)
		giveBytes(name, r, data, c.someOwners(2)...)
		k.old[r.Origin], k.mayBeAbsent = r.Meta, k.mayBeAbsent || !r.Live
		return r.Origin
	}
	k.least = store(2, c.someOwners(2))
	if c.Chance(0.5) {
		// Format 1 counted writes, but a counter above any date must do no harm either.
		store(world.Pick[uint64](c.World, 3, 1<<62), c.someOwners(1)[:1])
	}
	return k
}

// drawWindows leaves the route at rest, in mid-handover or on loan.
func (c *cluster) drawWindows() []config.Delta {
	if c.Chance(0.3) {
		return nil
	}
	next := config.Fix{Route: 1, Start: config.TimeOf(c.Now()), Owners: world.Pick(c.World, config.Owners{1, 2, 4}, config.Owners{4, 5, 6}), Loan: c.Chance(0.5)}
	d := config.Delta{Fix: []config.Fix{next}}
	if next.Loan {
		back := config.Planned{Start: config.TimeOf(c.Now().Add(c.Between(0, 2*stormLength))), Owners: config.Owners{1, 2, 3}, Back: true}
		d.Plan = []config.Planning{{Route: 1, Planned: back}}
	}
	return []config.Delta{d}
}

func (c *cluster) storm(keys []*key) {
	end := c.Elapsed() + stormLength
	repeat := func(gap time.Duration, f func()) {
		var next func()
		next = func() {
			if c.Elapsed() < end {
				f()
				c.After(c.UpTo(gap), next)
			}
		}
		c.After(c.UpTo(gap), next)
	}
	loss, slowness := world.Pick(c.World, 0, 0.02, 0.2), world.Pick(c.World, 0, 0.05, 0.3)
	c.net.Meddle = func(p *world.Packet) {
		p.Reset = c.Chance(loss)
		if c.Chance(slowness) {
			p.Delay += c.UpTo(2 * time.Second)
		}
		// The moments at which a migrator is in mid-step are brief, so some faults are aimed at them.
		if req := p.Request; (req.Commit != nil || req.DropOld != nil) && p.From[0] == 's' && c.Chance(0.01) {
			c.After(c.UpTo(5*time.Millisecond), func() { c.cutPower(c.nodes[p.From[1]-'1']) })
		}
	}
	repeat(8*time.Second, func() { c.cutPower(world.Pick(c.World, c.nodes...)) })
	repeat(time.Second, func() { c.boot(world.Pick(c.World, c.nodes...)) })
	repeat(30*time.Second, func() {
		c.outside.Go(func() { _, _ = c.operator().Move(api.Move{Bucket: bucket, Replace: 1 + c.IntN(3)}) }) // it may be refused
	})
	repeat(200*time.Millisecond, func() { c.request(world.Pick(c.World, c.nodes...), world.Pick(c.World, keys...)) })
	c.Run(stormLength)
	c.net.Meddle = nil
	c.Run(10 * time.Millisecond) // for the last aimed faults
	for _, n := range c.nodes {
		c.boot(n)
	}
}

// request may fail, but may not give a wrong answer.
func (c *cluster) request(n *node, k *key) {
	if n.objects == nil {
		return
	}
	n.process.Go(func() {
		if !k.written || c.Chance(0.7) {
			_ = c.checkedRead(n, k)
			return
		}
		data := c.drawContent()
		k.mayBeAbsent = k.mayBeAbsent || data == nil
		if ballot, err := write(n.objects, k.name, data); err == nil {
			k.least = k.least.Max(ballot)
		}
	})
}

func (c *cluster) checkedRead(n *node, k *key) error {
	least := k.least
	var body bytes.Buffer
	r, err := read(n.objects, k.name, blob.Into(&body))
	was, isOld := k.old[r.Origin]
	switch {
	case err != nil:
		return err
	case !r.Live && k.mayBeAbsent:
	case !r.Live || least.Above(r.Origin):
		c.Fail(fmt.Errorf("%s went back from %v to %+v", k.name, least, r))
	case etag(body.Bytes()) != r.Meta.ETag:
		c.Fail(fmt.Errorf("the bytes of %s do not match its ETag", k.name))
	case isOld && (was.ETag != r.Meta.ETag || was.Modified != r.Meta.Modified), !isOld && !k.written:
		c.Fail(fmt.Errorf("%s has become %+v", k.name, r))
	}
	k.least = k.least.Max(r.Origin)
	return nil
}
