package control

import (
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// advise sums up the heartbeats into what every server is told in answer to its reports.
func (t *term) advise(health place.Healths) *wire.ReportReply {
	advice := &wire.ReportReply{Term: t.id, Audited: config.Time(t.member.audited.Load()), Roomy: true}
	for s := range t.config.Servers() {
		b, _ := t.member.heartbeats.last(s)
		if health[s.ID] == place.Down || spaceOf(b.disks).full() {
			advice.Unfit = append(advice.Unfit, s.ID)
		}
		if health[s.ID] != place.Down {
			advice.Roomy = advice.Roomy && !spaceOf(b.disks).crowded()
			advice.Releasing = advice.Releasing || b.usage.Releasing
		}
	}
	return advice
}

// crowded reports whether pieces take four fifths of what they could. Garbage must not fill the rest, which repair and moves need.
func (s space) crowded() bool { return s.known && s.room < max(s.used/4, record.MaxBlobSize) }
