package control

import (
	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// advise sums up the heartbeats into what every server is told in answer to its reports.
func (t *controller) advise(health place.Healths) *wire.ReportReply {
	advice := &wire.ReportReply{Term: t.ID, Audited: config.Time(t.member.audited.Load()), Roomy: true}
	var queue roomQueue
	for s := range t.Config.Servers() {
		b, _ := t.Heartbeats.Last(s)
		if health[s.ID] == place.Down || core.SpaceOf(b.Disks).Full() {
			advice.Unfit = append(advice.Unfit, s.ID)
		}
		if health[s.ID] == place.Down {
			advice.Down = append(advice.Down, s.ID)
		} else {
			advice.Roomy = advice.Roomy && !core.SpaceOf(b.Disks).Crowded()
			advice.Releasing = advice.Releasing || b.Usage.Releasing
			queue.add(b.Usage, b.RoomWaits)
		}
	}
	advice.Rationed, advice.RoomFor = queue.deal()
	advice.Fleet = t.DescribeFleet(health)
	return advice
}
