package sim

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// The server in charge stops at each step of a rule's write in turn, and goes on once the rule has been removed.
func TestARemovedRuleDeletesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		scene func(*testing.T) *versionScene
		rule  config.LifecycleRule
		want  string
	}{
		"a file":    {newUnversionedScene, config.LifecycleRule{Days: 1}, "2"},
		"a version": {newVersionScene, config.LifecycleRule{NoncurrentDays: 1}, "2 1"},
	} {
		for step, at := range map[string]requests{"query": queries(), "commit": commits()} {
			t.Run(name+" at its "+step, func(t *testing.T) {
				s := test.scene(t)
				s.save("1", "2")
				inCharge, reached := s.node(s.config.InCharge(s.key())), false
				s.block(func(p *world.Packet) bool {
					reached = reached || at.from(inCharge)(p) && p.To != p.From
					return reached && p.From == inCharge.name && p.To != p.From
				})
				s.setRules(test.rule)
				s.RunUntil(2*s.config.Settings.DayLength(), func() bool { return reached })
				s.Run(100 * ms)
				mend := s.isolate(inCharge.name, false, true)
				s.setRules()
				s.expect(test.want)
				s.block()
				s.Run(time.Second)
				mend()
				s.Run(aWhile)
				s.awaitOrFail(t, "the renewal's end", func() bool { return len(s.config.Route(1).Windows) == 1 })
				s.expect(test.want)
			})
		}
	}
}

// Edits fill only a part of a chain with their fences. Past that, a rule's write has still had its promise since before it
// last looked at the rules, so whoever sees the file shuts that write out.
func TestARemovedRuleDeletesNoFileThatIsSeenAfterManyEdits(t *testing.T) {
	for name, test := range map[string]struct {
		scene         func(*testing.T) *versionScene
		rule          config.LifecycleRule
		expiring      int
		kept, expired string
	}{
		"a file":            {newUnversionedScene, config.LifecycleRule{Days: 1}, 1, "2", ""},
		"a current version": {newVersionScene, config.LifecycleRule{Days: 1}, 1, "2 1", "- 2 1"},
		"an old version":    {newVersionScene, config.LifecycleRule{NoncurrentDays: 1}, 0, "2 1", "2"},
	} {
		for _, seenBy := range []string{"nobody", "a read", "a listing", "a listing of versions"} {
			t.Run(name+" is seen by "+seenBy, func(t *testing.T) {
				s := test.scene(t)
				v, want := s.save("1", "2")[test.expiring], test.kept
				s.removeUnfenced(test.rule)
				switch seenBy {
				case "nobody":
					want = test.expired
				case "a read":
					s.do(t, s.other, reading(v))
				case "a listing":
					s.do(t, s.other, func(c *session) error { _, err := c.List("b", coord.Selection{Limit: 1}); return err })
				default:
					s.expect(want)
				}
				s.Run(3 * aWhile)
				s.expect(want)
			})
		}
	}
}

// removeUnfenced sets a rule after many edits with an owner down, and removes it while its first write is on its way.
func (s *versionScene) removeUnfenced(rule config.LifecycleRule) {
	inCharge, down, sent := s.node(s.config.InCharge(s.key())), s.a, false
	if down == inCharge {
		down = s.b
	}
	s.kill(down)
	for i := range int32(20) {
		s.setRules(config.LifecycleRule{Days: 100 + i})
	}
	s.net.Meddle = func(p *world.Packet) {
		if p.Reply == nil && commits().from(inCharge)(p) {
			sent, p.Delay = true, aWhile
		}
	}
	s.setRules(rule)
	if !s.RunUntil(3*s.config.Settings.DayLength(), func() bool { return sent }) {
		s.t.Fatal("the rule has deleted nothing")
	}
	if s.config.HasRoomToFenceRules(s.config.BucketNamed("b")) {
		s.t.Fatal("the removal would be fenced")
	}
	s.setRules()
}

func TestARemovedRulesWriteThatWasOnItsWayIsFenced(t *testing.T) {
	s := newUnversionedScene(t)
	s.save("1")
	inCharge, sent := s.node(s.config.InCharge(s.key())), false
	s.net.Meddle = func(p *world.Packet) {
		if p.Reply == nil && commits().from(inCharge)(p) {
			sent, p.Delay = true, aWhile
		}
	}
	s.setRules(config.LifecycleRule{Days: 1})
	s.RunUntil(2*s.config.Settings.DayLength(), func() bool { return sent })
	s.setRules()
	s.Run(3 * aWhile)
	s.expect("1")
}

func (s *sim) setAllClocks(skew time.Duration) {
	for _, n := range s.nodes {
		n.skew, n.process.Skew = skew, skew
	}
}

func TestAJumpBeforeTheFirstRuleIsNoAge(t *testing.T) {
	s := newUnversionedScene(t)
	day := s.config.Settings.DayLength()
	s.save("1")
	s.setAllClocks(100 * day)
	s.Run(aWhile)
	s.setRules(config.LifecycleRule{Days: 5}, config.LifecycleRule{Date: config.TimeOf(s.n.process.Now().Add(-day))})
	s.Run(2 * day)
	s.expect("1")
	s.Run(4 * day)
	s.expect("")
}

func TestAJumpEndsNoUpload(t *testing.T) {
	const expiry = 40 * time.Second
	s := scriptedWith(t, 3, config.Settings{RenewEvery: time.Hour, Grace: 2 * time.Second, ReplaceAfter: time.Hour,
		UploadExpiry: expiry, LifecycleDay: time.Minute}, "b")
	var u record.Upload
	part := func(co *session) error {
		return s3test.WritePart(co, "b", u, 1, object.Write{Body: blob.From(bytes.NewReader([]byte{1})), Size: 1}, record.Meta{})
	}
	s.do(t, s.nodes[0], uploadOf("b", 0, &u))
	s.setAllClocks(time.Hour)
	s.Run(expiry * 3 / 4)
	s.do(t, s.nodes[0], part)
	s.Run(2 * expiry)
	if err := s.try(s.nodes[0], part); !errors.Is(err, upload.ErrNoSuchUpload) {
		t.Errorf("a part of an idle upload got the error %v", err)
	}
}

func TestAnUndeletedFileExpiresByItsOwnDate(t *testing.T) {
	s := newVersionScene(t)
	day := s.config.Settings.DayLength()
	s.setRules(config.LifecycleRule{Days: 3})
	s.save("1")
	var marker record.VersionRef
	s.do(t, s.other, saving("k", "", -1, &marker))
	s.Run(4 * day)
	s.do(t, s.other, removing(marker))
	s.Run(day / 2)
	s.expect("- 1")
}

func TestAnOldVersionGoesOnceItIsNoLongerAmongTheNewest(t *testing.T) {
	s := newVersionScene(t)
	day := s.config.Settings.DayLength()
	s.setRules(config.LifecycleRule{NoncurrentDays: 3, KeepNewer: 1})
	s.save("1", "2")
	s.Run(4 * day)
	s.save("3")
	s.Run(day / 2)
	s.expect("3 2")
}

func TestARulesDeletionsAreLogged(t *testing.T) {
	var log strings.Builder
	s := newVersionScene(t)
	s.Trace = &log
	for _, n := range s.nodes { // a process takes its log as it starts
		s.kill(n)
		s.boot(n)
		s.Run(aWhile)
	}
	made := s.save("1")
	s.setRules(config.LifecycleRule{ID: "files", Days: 1}, config.LifecycleRule{ID: "versions", NoncurrentDays: 1})
	s.Run(3 * s.config.Settings.DayLength())
	const deleted = "msg=deleted bucket=b file_sha256=8254c329a92850f6 "
	for _, want := range []string{"lifecycle_rule=files", "version_id=" + made[0].String() + " lifecycle_rule=versions"} {
		if !strings.Contains(log.String(), deleted+want) {
			t.Errorf("no line has %q", deleted+want)
		}
	}
}

// The route cannot complete on its first owners, so the floor stays where it is.
func TestFilesExpireWhileTheServerInChargeIsAway(t *testing.T) {
	s := newUnversionedScene(t)
	day := s.config.Settings.DayLength()
	s.save("1")
	s.setRules(config.LifecycleRule{Days: 8})
	s.Run(day)
	away := s.node(s.config.InCharge(s.key()))
	s.kill(away)
	s.Run(9 * day)
	if s.node(s.config.InCharge(s.key())) == away {
		t.Fatal("nobody has stood in")
	}
	s.expect("")
}

// No window completes while an owner is down.
func TestRulesCanBeEditedWithoutEndWhileAnOwnerIsDown(t *testing.T) {
	s := newUnversionedScene(t)
	s.kill(s.a)
	for i := range int32(70) {
		s.setRules(config.LifecycleRule{Days: 100 + i})
	}
	s.setRules()
	s.enable()
}
