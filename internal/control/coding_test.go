package control

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// coding returns the options of a cluster that codes blobs after two seconds, and replaces a dead server after a minute.
func coding(code config.CodeChoice) Options {
	opts := replacing(256)
	opts.Settings.Code, opts.Settings.CodeAfter = code, 2*time.Second
	return opts
}

// code has the holders code every blob that they may, once the controller has had time to widen the groups.
func (c *cluster) code() {
	for again := true; again; {
		quiesce()
		again = false
		c.mu.Lock()
		cfg := c.config()
		for g := range cfg.Groups() {
			if cfg.Codes(g) && c.coded[g.ID] < c.stored[g.ID] {
				c.coded[g.ID], again = c.stored[g.ID], true
			}
		}
		c.mu.Unlock()
	}
	c.takeCopied()
}

// withCodedGroups runs a test on a cluster with a gibibyte of coded blobs in each group.
func withCodedGroups(t *testing.T, servers int, code config.CodeChoice, test func(*cluster)) {
	withCluster(t, servers, coding(code), func(c *cluster) {
		c.create(1)
		c.work(true)
		c.store(gib)
		c.code()
		test(c)
	})
}

func (c *cluster) storage() api.Storage { return must(c.admin.Status())(c).Storage }

// wantSpread fails unless every coded blob has a server for each shard, and survives the loss of a zone.
func (c *cluster) wantSpread() {
	c.Helper()
	for _, g := range c.groups((*config.Group).IsWide) {
		if len(g.Servers()) < len(g.Holders) || c.config().ShardsInOneZone(g.Holders) > g.Code.Rows() {
			c.Fatalf("too much is in one place: %+v", g)
		}
	}
}

// unevenness returns by what share the server that is furthest from the mean is so.
func (c *cluster) unevenness(ids []config.ServerID) (worst float64) {
	var mean float64
	for _, id := range ids {
		mean += float64(c.usedOn(id)) / float64(len(ids))
	}
	for _, id := range ids {
		worst = max(worst, math.Abs(float64(c.usedOn(id))/mean-1))
	}
	return worst
}

func TestTheCodeGoesByTheSettingAndTheServers(t *testing.T) {
	for _, test := range []struct {
		servers  int
		setting  config.CodeChoice
		code     string
		failures int
	}{
		{5, config.AutoCode, "none", 2}, {6, config.AutoCode, "3+3", 3}, {11, config.AutoCode, "3+3", 3}, {12, config.AutoCode, "5+4", 4},
		{60, config.AutoCode, "5+4", 4}, {12, config.NoCode, "none", 2}, {8, config.ChooseCode(6, 3), "none", 2}, {9, config.ChooseCode(6, 3), "6+3", 3},
		{6, config.ChooseCode(3, 2), "3+2", 2}, {12, config.ChooseCode(4, 3), "4+3", 3},
	} {
		t.Run(fmt.Sprint(test.setting, " on ", test.servers), func(t *testing.T) {
			withCodedGroups(t, test.servers, test.setting, func(c *cluster) {
				s := must(c.admin.Wait(c.Context(), api.Coded, time.Second, nil))(c).Storage
				equal(c, "the code", s.Code, test.code)
				equal(c, "it says why there is none", s.WhyCopies != "", test.code == "none" && test.setting != config.NoCode)
				equal(c, "groups with another", len(c.groups(func(g *config.Group) bool { return c.stored[g.ID] > 0 && g.Code.String() != test.code })), 0)
				equal(c, "failures that the weakest blob can take", s.Blobs.Any, test.failures)
				equal(c, "mebibytes of files", (s.FileBytes+mib/2)/mib, c.storedBytes()/mib)
				code := c.config().Group(1).Code
				equal(c, "stored for each byte", fmt.Sprintf("%.2f", float64(s.StoredBytes)/float64(s.FileBytes)), fmt.Sprintf("%.2f", float64(code.Width())/float64(max(code.K, 1))))
				c.wantSpread()
				if worst := c.unevenness(c.serverIDs()); test.servers%3 == 0 && worst > 0.08 {
					c.Errorf("a server is %.1f%% from even", 100*worst)
				}
			})
		})
	}
}

func TestAZoneWithTooFewServersKeepsTheCodeNarrow(t *testing.T) {
	withCodedGroups(t, 12, config.AutoCode, func(c *cluster) {
		c.boot(13, true)
		c.boot(14, true)
		for server, code := range []string{3: "5+4", 6: "3+3", 9: "none"} { // all of one zone
			if code != "" {
				c.follow(must(c.admin.Drain(api.Drain{Server: fmt.Sprint("s", server)}))(c))
				equal(c, "the code", c.storage().Code, code)
			}
		}
	})
}

func TestEveryRowOfSlotsIsACopysetOnSixtyServers(t *testing.T) {
	withCodedGroups(t, 60, config.AutoCode, func(c *cluster) {
		mix := place.NewCopysets(c.config()).NewMix(slices.Repeat([]bool{true}, 61))
		for _, g := range c.groups((*config.Group).IsWide) {
			for row := range g.Code.Rows() {
				if !mix.IsCopyset(g.Row(row)) {
					c.Fatalf("row %d is no copyset: %+v", row, g)
				}
			}
		}
	})
}

func TestAGroupWidensOnlyWhenItsBlobsAreNearlyDue(t *testing.T) {
	opts := coding(config.AutoCode)
	opts.Settings.CodeAfter = 2 * time.Minute
	withCluster(t, 6, opts, func(c *cluster) {
		c.create(1)
		c.work(true)
		c.store(gib)
		for id := range config.ServerID(6) {
			c.boot(id+7, true)
			quiesce()
		}
		equal(c, "wide groups", c.storage().WideGroups, 0)
		time.Sleep(30 * time.Second)
		equal(c, "groups with blobs that lack the code of twelve servers", len(c.groups(func(g *config.Group) bool { return c.stored[g.ID] > 0 && g.Code.K != 5 })), 0)
	})
}

func TestWaitingUntilCodedEndsWithTheBacklog(t *testing.T) {
	withCodedGroups(t, 6, config.AutoCode, func(c *cluster) {
		before := c.storedBytes()
		c.store(gib)
		equal(c, "the backlog", c.storage().BacklogBytes, c.storedBytes()-before)
		_, err := c.admin.Wait(c.Context(), api.Coded, 10*time.Second, nil)
		c.refused(err, "not coded yet")
		c.code()
		must(c.admin.Wait(c.Context(), api.Coded, time.Second, nil))(c)
	})
}

func TestTheMarginCountsAHolderThatHasLongLackedPieces(t *testing.T) {
	for _, code := range []config.CodeChoice{config.NoCode, config.AutoCode} {
		withCodedGroups(t, 6, code, func(c *cluster) {
			c.store(gib)
			equal(c, "failures that a new blob can take", c.storage().Blobs.Any, 2)
			c.setCapacity(c.usedOn(1), 1)
			c.store(10 * mib)
			quiesce()
			equal(c, "failures that it can take with a holder full", c.storage().Blobs.Any, 1)
			equal(c, "groups are short", c.groupCounts().Short > 0, true)
		})
	}
}

func TestAGrownClusterPutsNewBlobsInGroupsWithItsNewCode(t *testing.T) {
	withCodedGroups(t, 6, config.AutoCode, func(c *cluster) {
		old := c.groups((*config.Group).IsWide)
		for id := range config.ServerID(6) {
			c.boot(id+7, true)
		}
		c.store(gib)
		c.code()
		for _, g := range old {
			equal(c, "an old group's code", c.config().Group(g.ID).Code, g.Code)
			equal(c, "its bytes", c.stored[g.ID], gib)
		}
		equal(c, "open groups with another code", len(c.groups(func(g *config.Group) bool { return !g.Closed && g.Code.K != 5 })), 0)
		must(c.admin.Rebalance(api.Rebalance{}))(c)
		for range time.Minute / reportEvery {
			time.Sleep(reportEvery)
			c.wantSpread()
		}
		c.complete()
		if worst := c.unevenness(c.serverIDs()); worst > 0.05 {
			c.Errorf("a server is %.1f%% from even", 100*worst)
		}
	})
}

// An operator who has waited for coding may count on the code's margin. So old copies hold up the wait even where they cannot be coded.
func TestTheWaitForCodingNamesGroupsThatCannotCode(t *testing.T) {
	withCodedGroups(t, 12, config.AutoCode, func(c *cluster) {
		for _, id := range []config.ServerID{3, 6} {
			c.follow(must(c.admin.Drain(api.Drain{Server: name(id)}))(c))
		}
		paused := c.groups(func(g *config.Group) bool { return g.IsWide() && !c.config().Codes(g) })
		c.mu.Lock()
		c.stored[paused[0].ID] += gib
		c.mu.Unlock()
		c.code()
		_, err := c.admin.Wait(c.Context(), api.Coded, time.Minute, nil)
		if err == nil || !strings.Contains(err.Error(), "too few servers") {
			c.Fatalf("the wait ended with %v, and the storage is %+v", err, c.storage())
		}
	})
}

func TestACodedClusterDrainsToThreeServersAndGrowsAgain(t *testing.T) {
	for _, code := range []config.CodeChoice{config.AutoCode, config.ChooseCode(6, 3), config.ChooseCode(4, 3)} {
		withCodedGroups(t, 12, code, func(c *cluster) {
			margin := c.storage().Blobs.Any
			for id := config.ServerID(12); id > 3; id-- {
				c.follow(must(c.admin.Drain(api.Drain{Server: name(id)}))(c))
				equal(c, "its groups", c.memberships(id), 0)
				for _, g := range c.groups((*config.Group).IsWide) {
					equal(c, "a zone has more shards than rows", c.config().ShardsInOneZone(g.Holders) > g.Code.Rows(), false)
				}
			}
			s := c.storage()
			equal(c, "failures that the weakest blob can take", s.Blobs.Any, 1)
			equal(c, "wide groups that code nothing further", s.PausedGroups, s.WideGroups)
			for id := range config.ServerID(9) {
				c.boot(id+13, true)
			}
			time.Sleep(3 * time.Minute)
			c.complete()
			c.wantSpread()
			equal(c, "failures that it can take again", c.storage().Blobs.Any, margin)
		})
	}
}

// sharesCopies reports whether both servers have had one of the group's slots for copies.
func sharesCopies(g *config.Group, a, b config.ServerID) bool {
	return g.SlotsHeld(a).HasCopy() && g.SlotsHeld(b).HasCopy()
}

func TestTwoDeadServersOfAWideGroupHealWithNoOperator(t *testing.T) {
	for _, servers := range []int{6, 7, 12, 24} {
		withCodedGroups(t, servers, config.AutoCode, func(c *cluster) {
			margin := c.storage().Blobs.Any
			equal(c, "they share a group", len(c.withBoth(1, 4)) > 0, true)
			c.kill(1, 4)
			equal(c, "failures that the weakest blob can take", c.storage().Blobs.Any, margin-2)
			time.Sleep(3 * time.Minute)
			c.complete()
			equal(c, "their groups", c.memberships(1)+c.memberships(4), 0)
			equal(c, "groups that are short", c.groupCounts().Short, 0)
			c.store(gib)
			c.code()
			// The five that are left of seven keep wide groups open, whose new copies they cannot code.
			_, err := c.admin.Wait(c.Context(), api.Coded, time.Second, nil)
			if (err != nil) != (servers == 7) || err != nil && !strings.Contains(err.Error(), "too few servers") {
				c.Fatalf("with %d servers the wait ended with %v", servers, err)
			}
			status := must(c.admin.Status())(c)
			if err := status.HoldUp(api.Complete); err != nil || status.Storage.Overdue > time.Second {
				c.Fatalf("with %d servers, more than the groups that cannot code holds up the wait: %v, %+v", servers, err, status.Storage)
			}
			equal(c, "the code for new blobs", c.storage().Code, map[int]string{6: "none", 7: "none", 12: "3+3", 24: "5+4"}[servers])
		})
	}
}

func TestTwoDeadHoldersOfCopiesAreNotGivenUpUnasked(t *testing.T) {
	withCodedGroups(t, 12, config.AutoCode, func(c *cluster) {
		shared := c.groups(func(g *config.Group) bool { return sharesCopies(g, 1, 2) })
		c.kill(1, 2)
		time.Sleep(3 * time.Minute)
		for _, g := range c.withBoth(1, 2) {
			equal(c, "members given up beside a dead holder of copies", len(g.GivenUp), 0)
		}
		equal(c, "groups that still wait for them", c.memberships(1), len(shared))
		equal(c, "groups with two faults", c.groupCounts().TwoFaults, len(shared))
		salvaged := must(c.admin.Salvage(api.Salvage{Servers: []string{"s1", "s2"}, Confirm: true}))(c)
		equal(c, "groups salvaged", len(salvaged.Groups), len(shared))
		equal(c, "shards left of the first", salvaged.Groups[0].ShardsLeft >= 7, true)
		time.Sleep(time.Minute)
		c.complete()
		c.wantSpread()
	})
}

func TestTheLastSpareShardIsNotGivenUpUnasked(t *testing.T) {
	withCodedGroups(t, 24, config.AutoCode, func(c *cluster) {
		g := c.config().Group(1)
		dead := g.Holders[g.Code.K:]
		c.kill(dead...)
		c.watch(3*time.Minute, nil)
		equal(c, "it waits for them", c.config().Group(1).HasMember(dead[0]), true)
		equal(c, "they still have slots", slices.ContainsFunc(dead, c.config().Group(1).HasHolder), false)
		c.waitIsHeldUp("groups with two faults")
		order := api.Salvage{Confirm: true}
		for _, id := range dead {
			order.Servers = append(order.Servers, name(id))
		}
		must(c.admin.Salvage(order))(c)
		time.Sleep(time.Minute)
		equal(c, "it waits for them after a salvage", c.config().Group(1).HasMember(dead[0]), false)
	})
}

func TestAWideGroupNeverCompletesOnMoreLostShardsThanItCanSpare(t *testing.T) {
	for lost, incomplete := range map[int]int{4: 0, 5: 1} {
		withCodedGroups(t, 12, config.AutoCode, func(c *cluster) {
			g := c.config().Group(1)
			holders := g.Holders[len(g.Holders)-lost:]
			c.stall(true, holders...)
			for _, id := range holders {
				c.loseDisk(id, g.ID)
			}
			equal(c, "failures that the weakest blob can take", c.storage().Blobs.Any, 4-lost)
			c.stall(false, holders...)
			quiesce()
			equal(c, "groups that wait with too many faults", c.incomplete(), incomplete)
			equal(c, "groups salvaged", len(must(c.admin.Salvage(api.Salvage{Confirm: true}))(c).Groups), incomplete)
			c.complete()
		})
	}
}

func TestADeadServersShardsAreRebuiltByManyOfSixty(t *testing.T) {
	withCodedGroups(t, 60, config.AutoCode, func(c *cluster) {
		before, held := map[config.ServerID]int64{}, c.usedOn(1)
		for _, id := range c.serverIDs() {
			before[id] = c.usedOn(id)
		}
		c.kill(1)
		var fastest api.Repair
		for range 2 * time.Minute / time.Second {
			time.Sleep(time.Second)
			if r := c.storage().Repair; r.BytesPerSecond > fastest.BytesPerSecond {
				fastest = r
			}
		}
		c.complete()
		equal(c, "repair showed a rate, and a time left", fastest.TimeLeft > 0 && fastest.BytesLeft < held, true)
		equal(c, "repair at the end", c.storage().Repair, api.Repair{})
		equal(c, "bytes rebuilt", c.takeCopied(), held)
		var helpers int
		var most int64
		for _, id := range c.serverIDs() {
			helpers, most = helpers+core.OneIf(c.usedOn(id) > before[id]), max(most, c.usedOn(id)-before[id])
		}
		c.Logf("%d servers rebuilt it, and the busiest %.0f%% of it", helpers, 100*float64(most)/float64(held))
		if helpers < 15 || most > held/8 {
			c.Fail()
		}
		c.wantSpread()
	})
}

// redeployCoded redeploys, and fails if the servers that are stopped together leave a group no spare shard, or one copy.
func (f *fleet) redeployCoded() {
	stop := func(t api.Turn) error {
		f.silence(true, t.ID)
		f.set(func() {
			f.stopped[t.ID] = true
			f.atOnce = max(f.atOnce, len(f.stopped))
			for g := range f.config().Groups() {
				stopped := func(id config.ServerID) bool { return f.stopped[id] }
				if g.IsWide() && core.CountFunc(g.Holders, stopped) >= g.Code.M || core.CountFunc(g.Holders[:config.Copies], stopped) > 1 {
					f.Errorf("%v take the last spare of %+v", f.stopped, g)
				}
			}
		})
		time.Sleep(2 * core.Silence)
		f.startAgain(t.ID)
		return nil
	}
	must(f.operator.Redeploy(f.Context(), admin.Redeploy{Restart: stop, Timeout: 30 * time.Second, Operator: "the test", Batch: 20}))(f.cluster)
	equal(f.cluster, "bytes rebuilt", f.takeCopied(), 0)
}

func TestARedeployLeavesASpareShardAndRebuildsNothing(t *testing.T) {
	for _, test := range []struct {
		servers, atOnce int
		code            config.CodeChoice
	}{{6, 2, config.AutoCode}, {12, 3, config.AutoCode}, {12, 2, config.ChooseCode(6, 3)}, {30, 3, config.AutoCode}} {
		withCodedGroups(t, test.servers, test.code, func(c *cluster) {
			f := newFleet(c)
			f.redeployCoded()
			equal(c, "as many were stopped at once as the code can spare", f.atOnce >= test.atOnce, true)
		})
	}
}

func TestARedeployWaitsRatherThanTakeTheLastSpareShard(t *testing.T) {
	withCodedGroups(t, 6, config.ChooseCode(4, 2), func(c *cluster) {
		c.follow(must(c.admin.Drain(api.Drain{Server: "s4"}))(c))
		f := newFleet(c)
		f.fails(func(t api.Turn) error {
			if t.ID == 1 {
				c.Error("s1 is stopped, with two shards of 4+2")
			}
			f.boot(t.ID, true)
			return nil
		}, "no shard to spare")
	})
}

// chooseCode gives the setting to a new controller, as an operator does.
func (c *cluster) chooseCode(code config.CodeChoice) {
	for _, m := range c.members {
		m.opts.Overrides = config.Overrides{"code": int64(code)}
	}
	c.failOver()
	time.Sleep(core.MeasuredAfter + time.Minute)
}

func TestALivedInFleetWidensWhenItsOperatorChoosesAndEveryOrderGoesThrough(t *testing.T) {
	withLivedInFleet(t, 12, func(c *cluster) {
		equal(c, "wide groups at first", c.storage().WideGroups, 0)
		c.chooseCode(config.AutoCode)
		c.code()
		s := must(c.admin.Wait(c.Context(), api.Coded, time.Minute, nil))(c).Storage
		equal(c, "stored for each byte", fmt.Sprintf("%.2f", float64(s.StoredBytes)/float64(s.FileBytes)), "1.80")
		c.Logf("coding leaves a server %.1f%% from even", 100*c.unevenness(c.serverIDs()))
		for id := range config.ServerID(3) {
			c.join(id + 13)
		}
		for float64(c.storage().StoredBytes) < 0.7*12*livedInCapacity {
			c.store(gib)
			c.code()
		}
		c.follow(must(c.admin.Rebalance(api.Rebalance{}))(c))
		quiesce()
		if worst := c.unevenness(c.serverIDs()); worst > 0.05 {
			c.Errorf("a rebalance leaves a server %.1f%% from even", 100*worst)
		}
		c.takeCopied()
		newFleet(c).redeployCoded()
		c.follow(must(c.admin.Drain(api.Drain{Server: "s2"}))(c))
		c.kill(1)
		time.Sleep(3 * time.Minute)
		c.complete()
		equal(c, "groups of the drained server and the dead one", c.memberships(1)+c.memberships(2), 0)
		c.wantSpread()
	})
}
