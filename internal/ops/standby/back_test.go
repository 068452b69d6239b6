package standby

import (
	"net/http"
	"testing"
)

func TestADrainedPartitionHasNothingStranded(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.check(p.a.Admin.Demote(p.a.config(), p.b.config()))
		old := answering(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
		r := &rescue{old: old.site(p.T), promoted: p.b.Site, demoted: p.a.config()}
		var places [partitions]saved
		for part := range places {
			places[part].Drained = r.demoted.Site.RoleAt
		}
		p.expect(r.run(p.Context(), places, p.b.config()) == nil, "changes at the promoted site could pass for stranded ones")
		places[0].Drained = 0
		p.expect(r.run(p.Context(), places, p.b.config()) != nil, "a partition that has not drained is passed over")
	})
}
