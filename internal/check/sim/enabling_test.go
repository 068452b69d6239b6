package sim

import (
	"errors"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/server/coord"
)

// A plain save has reached one owner when its server dies. Enabling versioning does without that owner.
func TestASaveInDoubtFromBeforeVersioningReplacesNoFileThatIsSeenAfterwards(t *testing.T) {
	s := newUnversionedScene(t)
	s.save("old")
	s.block(scans(), commits().notTo(s.a))
	s.begin(saving("k", "plain", 1, nil))
	s.kill(s.n)
	s.block(scans().to(s.a), scans().from(s.a), queries().to(s.a), requests(anyListing).to(s.a))
	s.enable()
	s.expect("old")
	s.block()
	s.Run(aWhile)
	var versions string
	s.do(t, s.other, listing(coord.Selection{Limit: 1000}, &versions))
	var broken error
	switch versions {
	case "old", "plain old":
	case "plain":
		broken = errors.New("the file that was listed with versioning enabled has been replaced, and is not kept")
	default:
		t.Fatalf("the versions are %q", versions)
	}
	known.Bug(t, broken)
}

func anyListing(p *world.Packet) bool { return p.Request.List != nil }
