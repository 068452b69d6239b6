package sim

import (
	"testing"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/object"
)

func (s twoSites) tenureAt(site *sim, version object.Read) record.Tenure {
	found, err := at(site, func(n *node) (*object.Original, error) {
		return n.coord.ReadOriginal(asWorker(), version, api.Trust{})
	})
	if err != nil {
		s.Fail(err)
		return record.Tenure{}
	}
	return found.Tenure()
}

func TestACopyIsNotCurrentWhileAVersionThatTheStandbyMissedWas(t *testing.T) {
	for _, copiedBefore := range []bool{false, true} {
		scriptTwoSites(t, true, func(s twoSites) {
			first := s.put()
			if copiedBefore {
				s.must(s.copyNow())
			}
			missed := s.put()
			s.put()
			s.must(s.removeVersion(s.from, missed))
			s.must(s.copyNow())
			s.mustAgree()
			if original, copied := s.tenureAt(s.from, first), s.tenureAt(s.to, first); copied != original {
				s.to.failf(Standby, "the copy has the tenure %+v, and its original %+v", copied, original)
			}
		})
	}
}
