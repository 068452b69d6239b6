package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestAnIdleClusterWritesNothing(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(10)
		before := c.config().Version
		time.Sleep(time.Minute)
		c.failOver()
		time.Sleep(time.Minute)
		equal(c, "version", c.config().Version, before)
	})
}

func TestAFollowerOnlyAnswersWatch(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		follower := c.members[1]
		for _, req := range []*wire.Request{
			{Register: &wire.Register{}}, {Report: &wire.Report{}}, {Bucket: &wire.BucketChange{}},
			{Latest: &wire.Latest{}}, {Admin: &wire.Admin{Command: api.CommandStatus}}, {Witness: &wire.Witness{}},
		} {
			equal(c, "status", follower.Handle(req).Status, wire.NotLeader)
		}
		quiesce()
		have := c.config()
		go c.create(1)
		reply := follower.Handle(&wire.Request{Watch: &wire.Watch{Have: have.Version, Hash: have.Hash, Wait: time.Second}})
		equal(c, "deltas", len(reply.Watch.Deltas), 1)
	})
}

func TestOverridesTakeEffectAndStay(t *testing.T) {
	first := config.Settings{LookBack: time.Second, RenewEvery: time.Minute}
	withCluster(t, 0, Options{Settings: first}, func(c *cluster) {
		time.Sleep(time.Second)
		equal(c, "settings", c.config().Settings, first)
		c.members[0].Stop()
		want := first
		want.Grace = time.Hour
		for _, overrides := range []config.Overrides{{"grace": int64(time.Hour)}, nil} {
			m := c.start(c.ledgers[0], Options{Overrides: overrides})
			time.Sleep(time.Second)
			equal(c, "settings", m.Config().Settings, want)
			m.Stop()
		}
	})
}

func TestALateMemberStartsFromASnapshot(t *testing.T) {
	withCluster(t, 6, Options{CompactEvery: 5}, func(c *cluster) {
		c.create(200)
		c.move(api.Move{Routes: 50, In: time.Hour})
		time.Sleep(3 * compactDelay)
		ledger := &fakeLedger{fakeLog: c.log}
		_, snapshot, _ := ledger.Read(0, 0)
		equal(c, "compacted", snapshot != nil, true)
		late := c.start(ledger, Options{})
		time.Sleep(time.Second)
		equal(c, "config", string(late.Config().Encode()), string(c.config().Encode()))
	})
}

func TestADeposedControllerGivesNoStaleAnswer(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		old := c.config().BucketNamed("b0").ID
		c.ledgers[0].set(func() { c.ledgers[0].deaf, c.ledgers[1].leads = true, true })
		time.Sleep(2 * core.Silence)
		ask := func(member int, change wire.BucketChange) *wire.Reply {
			return c.members[member].Handle(&wire.Request{Bucket: &change})
		}
		closed := ask(1, wire.BucketChange{Action: wire.CloseBucket, ID: old})
		equal(c, "delete", ask(1, wire.BucketChange{Action: wire.DeleteBucket, ID: old, ClosedAt: closed.Version}).Status, wire.OK)

		equal(c, "create", ask(0, wire.BucketChange{Name: "b0"}).Status, wire.NotLeader)
		equal(c, "close", ask(0, wire.BucketChange{Action: wire.CloseBucket, ID: old + 1}).Status, wire.NotLeader)
		equal(c, "latest", c.members[0].Handle(&wire.Request{Latest: &wire.Latest{}}).Status, wire.NotLeader)
	})
}

func TestRegister(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		first, rival := c.registration(1, false), c.registration(1, true)
		c.failAppends(lostReply)
		reply := c.call(first)
		s := c.config().Server(1)
		equal(c, "boot", [3]config.Version{reply.Version, s.Boot, s.Lost}, [3]config.Version{5, 5, 5})
		c.boot(2, true)
		equal(c, "a repeat", c.call(first).Version, 5)
		equal(c, "a boot checked against an older one", c.call(rival).Status, wire.Conflict)

		stranger := c.registration(4, true)
		stranger.Register.Previous = 2
		equal(c, "an unknown server with a past", c.call(stranger).Status, wire.Conflict)
	})
}

func TestWitnessIsTheFurthestReportOfThePresentBoot(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.silence(true, 1)
		witness := func() *wire.Sender { return c.call(&wire.Request{Witness: &wire.Witness{Server: 1}}).Witness }
		equal(c, "before any report", witness(), nil)
		far := wire.Sender{Server: 1, Boot: 2, Config: 4, Log: record.Position{Run: 1, Seq: 9}}
		near := wire.Sender{Server: 1, Boot: 2, Config: 3, Log: record.Position{Run: 1, Seq: 5}}
		for _, from := range []wire.Sender{far, near} {
			c.call(&wire.Request{From: from, Report: &wire.Report{}})
		}
		equal(c, "witness", *witness(), far)
		c.call(c.registration(1, true))
		equal(c, "after another boot", witness(), nil)
	})
}

func TestProgress(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.move(api.Move{Routes: 1, Replace: 3})
		r := c.route()
		old, owners := r.Windows[0].Owners, r.Last().Owners
		pulled, finished := wire.RouteProgress{Route: r.ID, Pulled: 2}, wire.RouteProgress{Route: r.ID, Pulled: 2, Finished: 2}
		expect := func(settled, allPulled, floor record.WindowNum) {
			c.Helper()
			r := c.route()
			equal(c, "progress", [3]record.WindowNum{r.Settled, r.AllPulled, r.Floor()}, [3]record.WindowNum{settled, allPulled, floor})
		}
		term := c.report(owners[0], pulled, pulled).Report.Term
		c.report(old[0], pulled)
		expect(1, 1, 1)
		c.failAppends(lostWrite, lostWrite)
		c.report(owners[1], pulled)
		time.Sleep(2 * core.Tick)
		expect(2, 1, 1)

		c.failOver()
		time.Sleep(time.Second)
		equal(c, "the term has changed", c.report(owners[2], pulled).Report.Term != term, true)
		expect(2, 1, 1)
		c.report(owners[0], pulled)
		c.report(owners[1], pulled)
		expect(2, 2, 1)
		c.report(owners[0], finished)
		c.report(owners[1], finished)
		expect(2, 2, 1)
		c.report(owners[2], finished)
		expect(2, 2, 2)
	})
}

func TestAnOvertakenWindowSettlesButNeverCompletes(t *testing.T) {
	withCluster(t, 6, Options{}, func(c *cluster) {
		c.create(1)
		c.move(api.Move{Routes: 1})
		c.move(api.Move{Routes: 1})
		r := c.route()
		for _, id := range r.Window(2).Owners {
			c.report(id, wire.RouteProgress{Route: r.ID, Pulled: 2, Finished: 2})
		}
		r = c.route()
		equal(c, "progress", [3]record.WindowNum{r.Floor(), r.AllPulled, r.Settled}, [3]record.WindowNum{1, 1, 2})
	})
}

func TestPeriodicRenewals(t *testing.T) {
	const every, buckets = time.Minute, 3 * routes.RenewalBatch
	withCluster(t, 6, Options{Settings: config.Settings{RenewEvery: every, Grace: time.Hour}}, func(c *cluster) {
		c.create(buckets)
		created := c.config().Version
		time.Sleep(every - 2*core.FixAhead)
		equal(c, "version before they are due", c.config().Version, created)

		time.Sleep(3 * every)
		batches := map[config.Version]int{}
		for r := range c.config().Routes() {
			equal(c, "windows, while none completes", len(r.Windows), 2)
			gap := time.Duration(r.Last().Start - r.Windows[0].Start)
			equal(c, "on time", every <= gap && gap < every+5*time.Second, true)
			batches[r.Last().FixedAt]++
		}
		equal(c, "batches", len(batches), buckets/routes.RenewalBatch)
		if _, err := c.admin.Wait(c.Context(), api.Complete, 0, nil); err != nil {
			c.Fatal("a periodic renewal held up wait:", err)
		}
		c.work(true)
		time.Sleep(10 * time.Second)
		equal(c, "floor", c.route().Floor(), 3)
	})
}
