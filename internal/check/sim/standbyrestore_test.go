package sim

import (
	"testing"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func TestARejoinedSiteLetsGoOfFilesThatARestoreHasYetToBring(t *testing.T) {
	withAndWithoutVersions(t, func(s twoSites) {
		s.put()
		own := s.to.config
		options, err := (&config.Options{Restoring: true, Versioning: own.BucketNamed(filesBucket).Versioning}).MarshalMsg(nil)
		s.must(err)
		mark := api.CarriedBucket{Name: filesBucket, Options: options}
		s.must(s.to.operator().CarryTeams(&api.CarriedTeams{Base: own.Site, Source: own.Site.Source, Buckets: []api.CarriedBucket{mark}}))
		s.sleepUntil(func() bool { return s.to.config.BucketNamed(filesBucket).Restoring })
		s.turnRound()
		s.released = true
		s.must(s.copyNow())
		if due, err := s.differences(); err != nil || len(due) > 0 {
			s.to.failf(Standby, "the sites differ in %v (error %v)", due, err)
		}
	})
}
