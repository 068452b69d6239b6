package control

import (
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestALateReportDoesNotReplaceANewerOne(t *testing.T) {
	withCluster(t, 3, Options{}, func(c *cluster) {
		c.create(1)
		cfg, h := c.config(), &holdings{byGroup: map[record.GroupID][]holding{}, news: groupSet{}}
		from := wire.Sender{Server: 1, Boot: cfg.Server(1).Boot}
		h.add(cfg, from, []wire.GroupProgress{{Group: 1, Pieces: 1, Serial: 2}}, 0)
		h.add(cfg, from, []wire.GroupProgress{{Group: 1, Missing: 1, Serial: 1}}, 0)
		equal(c, "missing pieces", h.of(cfg.Group(1)).on(1).Missing, 0)
	})
}
