package control

import (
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
	for level, id := range map[format.Level]config.ClusterID{0: {}, 2: {}, 3: {Random: 7}, 4: {Random: 7}, 5: {Random: 7}} {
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
