package standby

import (
	"slices"
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestARestoreEndsAtTheStandbyOnlyWithItsVersions(t *testing.T) {
	for name, sawItBegin := range map[string]bool{"following": true, "behind": false} {
		t.Run(name, func(t *testing.T) {
			withControlPair(t, func(p *controlPair) {
				p.a.change("x", wire.BucketChange{Action: wire.BeginRestore, Snapshot: "s"})
				p.a.enableVersions("x")
				if sawItBegin {
					p.expectEqual()
				}
				p.a.change("x", wire.BucketChange{Action: wire.EndRestore})
				p.a.change("x", wire.BucketChange{Action: wire.SetVersioning, Versioning: record.Suspended})
				carried := p.carry()
				p.expect(p.b.config().BucketNamed("x").Restoring, "a promoted standby would serve old versions")
				p.expect(carried.Copies[p.a.config().BucketNamed("x").ID] != nil, "the versions cannot follow")

				p.b.check(p.b.endRestores(carried, carried.EndedRestores))
				p.expectEqual()
				p.expect(!p.b.config().BucketNamed("x").Restoring, "the mark outlasts the restore")
			})
		})
	}
}

func TestARestoreFromBeforeThePairingShutsNoBucket(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.change("x", wire.BucketChange{Action: wire.BeginRestore, Snapshot: "s"})
		p.a.enableVersions("x")
		p.a.change("x", wire.BucketChange{Action: wire.EndRestore})
		p.b = newControlSite(p.T, "c")
		p.b.check(p.b.Admin.Demote(p.b.config(), p.a.config()))
		p.expectEqual()
		p.expect(!p.b.config().BucketNamed("x").Restoring, "a bucket that is in use would be shut after a promotion")
	})
}

func TestNothingIsResolvedPastARestoreThatAwaitsItsVersions(t *testing.T) {
	p := resume(saved{})
	look := func(at int, ended ...record.BucketID) {
		s := sight{teamsUntil: second(at), hasTeams: true, demoted: 1, endedRestores: ended}
		p.noteRestores(s, 1)
		p.sum(s)
	}
	look(3)
	p.Sent = second(5)
	look(6, 1, 2)
	p.take(passOf(5))
	if len(p.restored()) > 0 {
		t.Fatal("a pass from before the restore's end has ended it")
	}
	version := p.owe(1, "old version", second(5))
	p.take(passOf(9))
	if len(p.restored()) > 0 {
		t.Fatal("the restore ends with a version owed")
	}
	p.copied(version)
	look(10, 1, 2)
	if !slices.Equal(p.restored(), []record.BucketID{1}) || p.Resolved != second(3) || p.Drained != 0 {
		t.Fatalf("with the mark still set, %v are restored, at %v, and the term %d is drained", p.restored(), p.Resolved, p.Drained)
	}
	look(11, 2)
	if p.Resolved != second(9) || p.Drained != 1 {
		t.Fatalf("without the mark, %v is resolved, and the term %d is drained", p.Resolved, p.Drained)
	}
}

func TestTheEndOfARestoreWithoutVersionsFollowsItsFiles(t *testing.T) {
	for name, sawItBegin := range map[string]bool{"following": true, "behind": false} {
		t.Run(name, func(t *testing.T) {
			withControlPair(t, func(p *controlPair) {
				p.a.change("x", wire.BucketChange{Action: wire.BeginRestore, Snapshot: "s"})
				if sawItBegin {
					p.expectEqual()
				}
				p.a.change("x", wire.BucketChange{Action: wire.EndRestore})
				carried := p.carry()
				copied := p.b.config().BucketNamed("x")
				p.expect(copied.Restoring, "a promoted standby would take half of the files for the whole bucket")
				p.expect(copied.Versioning == record.Unversioned, "the copy has been given versions")
				p.expect(carried.Copies[p.a.config().BucketNamed("x").ID] != nil, "the files cannot follow")

				p.b.check(p.b.endRestores(carried, carried.EndedRestores))
				p.expectEqual()
				p.expect(!p.b.config().BucketNamed("x").Restoring, "the mark outlasts the restore")
			})
		})
	}
}
