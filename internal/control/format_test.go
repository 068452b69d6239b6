package control

import (
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

// historyAt is the ledger that a cluster of an earlier release has left.
func historyAt(level format.Level, id config.ClusterID, servers ...string) [][]byte {
	settings := config.DefaultSettings()
	settings.Code = config.NoCode
	delta := config.Delta{Format: level, Cluster: id, Settings: &settings}
	for _, name := range servers {
		delta.Boots = append(delta.Boots, config.Boot{Name: name, Zone: "z1", Formats: format.Range{Newest: level}})
	}
	return [][]byte{delta.Encode()}
}

func TestAnUpgradedClusterHasNoCodeButOneThatIsChosen(t *testing.T) {
	for want, chosen := range map[string]config.Overrides{"none": nil, "3+3": {"code": int64(config.AutoCode)}} {
		withClusterAfter(t, historyAt(2, config.ClusterID{}, "s1"), 6, Options{Overrides: chosen}, func(c *cluster) {
			time.Sleep(time.Minute)
			equal(c, "the format", c.config().Format, format.Newest)
			equal(c, "the code", c.storage().Code, want)
		})
	}
}

func TestTheFirstWriteRaisesAnOldClusterOnlyToTheOldestPeer(t *testing.T) {
	for level, id := range map[format.Level]config.ClusterID{0: {}, 2: {}, 3: {Random: 7}} {
		withClusterAfter(t, historyAt(level, id, "s1"), 0, Options{}, func(c *cluster) {
			time.Sleep(time.Minute)
			equal(c, "the format before s1 has booted", c.config().Format, format.OldestPeer)
			if got := c.config().Cluster; got.IsZero() || got.Differs(id) || got.Upgraded != id.IsZero() {
				c.Errorf("from format %d, the id %+v has become %+v", level, id, got)
			}
			c.boot(1, true)
			time.Sleep(time.Minute)
			equal(c, "the format after that", c.config().Format, format.Newest)
		})
	}
}

func TestAChosenCodeOutlastsAFailedWriteAsTheFormatRises(t *testing.T) {
	for _, fault := range []appendFault{lostReply, lostWrite} {
		withCluster(t, 0, Options{}, func(c *cluster) {
			log := &fakeLog{grown: make(chan struct{}), deltas: historyAt(2, config.ClusterID{}, "s1")}
			chosen := config.Overrides{"code": int64(config.AutoCode)}
			m := c.start(&fakeLedger{fakeLog: log, leads: true, faults: []appendFault{fault}}, Options{Overrides: chosen})
			time.Sleep(time.Minute)
			equal(c, "the format", m.Config().Format, format.OldestPeer)
			equal(c, "the code", m.Config().Settings.Code, config.AutoCode)
		})
	}
}

func TestAnUnknownHostHoldsFormat5Back(t *testing.T) {
	for name, release := range map[string]func(*cluster){
		"it goes out of use": func(c *cluster) { c.unknownHosts.Clear() },
		"its server dies":    func(c *cluster) { c.kill(2) },
	} {
		withClusterAfter(t, historyAt(3, config.ClusterID{Random: 7}, "s1"), 4, Options{}, func(c *cluster) {
			time.Sleep(hostWatch / 2) // the first client comes only now
			c.unknownHosts.Store(config.ServerID(2), "lb.corp.test")
			time.Sleep(2 * hostWatch)
			c.failOver()
			time.Sleep(2 * hostWatch)
			status := must(c.admin.Status())(c)
			equal(c, "the format while the host is in use", status.Format, format.Five-1)
			equal(c, "the hosts", strings.Join(status.UnknownHosts, " "), "lb.corp.test")
			release(c)
			time.Sleep(2 * hostWatch)
			equal(c, "the format once "+name, c.config().Format, format.Newest)
		})
	}
}
