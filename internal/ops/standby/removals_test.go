package standby

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestARestoredBucketHasItsSourcesRemovals(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		restore := wire.BucketChange{Action: wire.BeginRestore, Snapshot: "s"}
		p.a.change("x", restore)
		p.a.allow("x", "https://example.com")
		p.a.allow("x")
		p.a.create("revived")
		p.expectEqual()
		p.expect(p.b.config().HasRemoved(config.ItsCORS, "x"), "an import would bring back what went before the pairing")

		p.a.remove("revived")
		p.carry()
		p.b.remove("revived")
		p.a.change("revived", restore)
		p.expectEqual()
		own := p.b.config()
		p.expect(!own.HasRemoved(config.WholeBucket, "revived"), "a restore that goes on would leave the bucket bare")
		p.expect(own.HasRemoved(config.ItsPolicy, "revived"), "a restore that goes on could publish the bucket")
	})
}
