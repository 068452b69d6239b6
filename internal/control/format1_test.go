package control

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// withUpgradedCluster runs a test on six servers, of which s1, s2 and s3 owned the one bucket in format 1.
func withUpgradedCluster(t *testing.T, test func(*cluster)) {
	history := config.Delta{CreateBuckets: []config.NewBucket{{Name: "old", Owners: config.Owners{1, 2, 3}}}}
	for id := range config.ServerID(6) {
		history.Boots = append(history.Boots, config.Boot{Name: name(id + 1), Intact: true})
	}
	withClusterAfter(t, [][]byte{history.Encode()}, 6, Options{}, func(c *cluster) {
		c.work(true)
		test(c)
	})
}

func (c *cluster) oldBytesOf(id config.ServerID) *wire.OldBytes {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.migrated[id] || !c.config().Server(id).HoldsOld {
		return nil
	}
	return &wire.OldBytes{Bytes: 1}
}

func (c *cluster) migrate(ids ...config.ServerID) {
	c.mu.Lock()
	for _, id := range ids {
		c.migrated[id] = true
	}
	c.mu.Unlock()
	time.Sleep(2 * time.Second)
}

func (c *cluster) expectOldHolders(want ...config.ServerID) {
	c.Helper()
	if got := c.config().OldHolders(c.config().Route(1)); !slices.Equal(got, want) {
		c.Fatalf("the old holders are %v, want %v", got, want)
	}
}

func (c *cluster) drainAtOnce(id config.ServerID) (finished func() bool) {
	plan, err := c.admin.Drain(api.Drain{Server: name(id)})
	if err != nil {
		c.Fatal(err)
	}
	return func() bool {
		_, err := c.admin.Follow(c.Context(), plan.Plan, 30*time.Second, nil)
		return err == nil
	}
}

func TestAnOldHolderIsNotDrainedBeforeItHasMigrated(t *testing.T) {
	withUpgradedCluster(t, func(c *cluster) {
		drained := c.drainAtOnce(1)
		equal(c, "drained with old bytes", drained(), false)
		equal(c, "still an owner", c.config().Route(1).Names(1), false)
		status, err := c.admin.Wait(c.Context(), api.Settled, time.Minute, nil)
		if err != nil || status.Servers[0].Drained || status.Routes.Migrating != 1 || status.Awaited.Complete == 0 {
			c.Fatalf("%+v, %v", status, err)
		}
		c.migrate(1)
		equal(c, "drained without them", drained(), true)
		c.expectOldHolders(2, 3)
		c.migrate(2, 3)
		c.complete()
	})
}

func TestADeadOldHolderIsLetGoOnlyIfTheOthersHaveMigrated(t *testing.T) {
	withUpgradedCluster(t, func(c *cluster) {
		c.kill(1)
		c.drainAtOnce(1)
		c.migrate(2)
		c.expectOldHolders(1, 3)
		c.migrate(3)
		c.expectOldHolders()
	})
	withUpgradedCluster(t, func(c *cluster) {
		c.boot(2, false)
		c.migrate(2, 3)
		c.kill(1)
		c.drainAtOnce(1)
		time.Sleep(time.Minute)
		c.expectOldHolders(1)
		if _, err := c.admin.Salvage(api.Salvage{Servers: []string{"s1"}, Confirm: true}); err != nil {
			c.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		c.expectOldHolders()
	})
}
