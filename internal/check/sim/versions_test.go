package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/quota"
)

// versionScene leads the keys of a bucket with versions through rare states, by blocking chosen requests.
type versionScene struct {
	slowWriter
	a, b, c *node // the owners
	other   *node // which is none, as n is not
	blocked []requests
}

func newUnversionedScene(t *testing.T) *versionScene {
	settings := config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour,
		LifecycleDay: 10 * time.Second}
	base := scriptedWith(t, 7, settings, "b")
	base.Run(aWhile)
	owners := base.config.Route(1).Last().Owners
	s := &versionScene{
		slowWriter: slowWriter{base, t, base.nonOwners()[0]}, other: base.nonOwners()[1],
		a: base.node(owners[0]), b: base.node(owners[1]), c: base.node(owners[2]),
	}
	if os.Getenv("SIM_TRACE") != "" {
		s.Trace = t.Output()
	}
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = p.Reply == nil && slices.ContainsFunc(s.blocked, func(r requests) bool { return r(p) })
		s.tracePacket(p)
	}
	return s
}

func newVersionScene(t *testing.T) *versionScene {
	s := newUnversionedScene(t)
	s.enable()
	return s
}

func enabling(c *session) error { return c.SetVersioning(access.Caller{}, "b", record.Enabled) }

func (s *versionScene) enable() { s.do(s.t, s.other, enabling) }

// block replaces what is blocked.
func (s *versionScene) block(r ...requests) { s.blocked = r }

func saving(key, etag string, size int, made *record.VersionRef) func(*session) error {
	return func(c *session) error {
		w := object.Write{Bucket: "b", Key: key, Made: made}
		if size >= 0 {
			w.Body, w.Size = blob.From(bytes.NewReader(make([]byte, size))), int64(size)
		}
		_, err := s3test.Write(c.Stage, w, record.Meta{ETag: etag})
		return err
	}
}

// save writes small versions of "k", and returns them.
func (s *versionScene) save(etags ...string) []record.VersionRef {
	made := make([]record.VersionRef, len(etags))
	for i, etag := range etags {
		s.do(s.t, s.other, saving("k", etag, 1, &made[i]))
		s.Run(10 * ms)
	}
	return made
}

func removing(v record.VersionRef) func(*session) error {
	return func(c *session) error {
		_, err := c.RemoveVersion(access.Caller{}, object.Removal{Bucket: "b", Key: "k", Version: v})
		return err
	}
}

func reading(v record.VersionRef) func(*session) error {
	return func(c *session) error {
		file, err := c.Read(object.Read{Bucket: "b", Key: "k", Version: v, ToOpen: true})
		if err != nil {
			return err
		}
		body, err := file.Open(0, file.Size, false)
		if err == nil {
			_, err = body.SendTo(blob.Into(new(bytes.Buffer)))
		}
		return err
	}
}

// begin starts a call through n, and lets it get as far as it can. The result unblocks everything, and ends the call.
func (s *versionScene) begin(call func(*session) error) (end func() error) {
	var outcome error
	ended := false
	s.on(s.n, func(c *session) { outcome, ended = call(c), true })
	s.Run(100 * ms)
	return func() error {
		s.block()
		s.awaitOrFail(s.t, "the call's end", func() bool { return ended })
		return outcome
	}
}

// listing has the ETags of all versions, with a dash for each delete marker. It reads pages of a size.
func listing(q coord.Selection, etags *string) func(*session) error {
	return func(c *session) error {
		var all []string
		for next := (object.VersionSelection{Selection: q}); ; {
			page, err := c.ListVersions(access.Caller{}, "b", next)
			for _, v := range page.Versions {
				all, next.From, next.Below = append(all, cmp.Or(v.Record.Meta.ETag, "-")), v.Name, v.Ref
				if folder := record.Folder(v.Name, q.Prefix, q.Delimiter); folder != "" {
					all[len(all)-1], next.From, next.Below = folder, record.PastFolder(folder), record.VersionRef{}
				}
			}
			if err != nil || !page.More {
				*etags = strings.Join(all, " ")
				return err
			}
		}
	}
}

func (s *versionScene) expect(want string) {
	s.t.Helper()
	var got string
	s.do(s.t, s.other, listing(coord.Selection{Limit: 1000}, &got))
	if got != want {
		s.t.Errorf("the versions are %.80q, want %.80q", got, want)
	}
}

func (s *versionScene) key() record.Key {
	return record.Key{Bucket: s.config.Route(1).Span.Bucket, Name: "k"}
}

func rowListings(p *world.Packet) bool {
	return p.Request.List != nil && record.IsRow(p.Request.List.Prefix)
}

func TestVersionsAreListedInPagesOfAnySize(t *testing.T) {
	s := newUnversionedScene(t)
	s.do(t, s.n, saving("b", "b0", 1, nil))
	s.enable()
	for _, etag := range strings.Fields("a1 a2 a3 c/x1 c/x2 c/y1 d1 d2") {
		s.do(t, s.n, saving(etag[:len(etag)-1], etag, 1, nil))
	}
	s.do(t, s.n, saving("d", "", -1, nil))
	s.commandAndRun(t, aWhile, func(c *admin.Client) error { _, err := c.Split(api.Split{Bucket: "b"}); return err })
	for limit := 1; limit < 12; limit++ {
		for want, q := range map[string]coord.Selection{
			"a3 a2 a1 b0 c/x2 c/x1 c/y1 - d2 d1": {Limit: limit},
			"a3 a2 a1 b0 c/ - d2 d1":             {Limit: limit, Delimiter: "/"},
			"c/x2 c/x1 c/y1":                     {Limit: limit, Prefix: "c/", Delimiter: "\x01"},
		} {
			var got string
			s.do(t, s.n, listing(q, &got))
			if got != want {
				t.Errorf("pages of %d show %q, want %q", limit, got, want)
			}
		}
	}
}

func TestSixteenWritersShareAVersionedKeyThroughHandovers(t *testing.T) {
	for _, reserve := range []bool{false, true} {
		s, saved, expired, writers, saving := newVersionScene(t), 0, 0, 16, true
		for i := range writers {
			s.on(s.nodes[i%len(s.nodes)], func(c *session) {
				defer func() { writers-- }()
				for saving {
					w := object.Write{}
					if reserve {
						r, err := c.Reserve("b", "k")
						succeeds(t, err)
						w.Reserved = &r
					}
					// The Go client reserves again if it is told that no attempt has stored anything.
					if err := writeK(w)(c); err == nil {
						saved++
					} else if !errors.Is(err, coord.ErrReservationExpired) || errors.Is(err, coord.ErrIndeterminate) {
						t.Errorf("a save ends with %v", err)
					} else {
						expired++
					}
				}
			})
		}
		for replace := range config.Copies {
			s.commandAndRun(t, 1500*ms, func(c *admin.Client) error {
				_, err := c.Move(api.Move{Bucket: "b", Replace: 1 + replace, In: time.Second})
				return err
			})
		}
		saving = false
		s.awaitOrFail(t, "the last saves", func() bool { return writers == 0 })
		if expired > 16*config.Copies {
			t.Errorf("%d reservations expired beside %d saves, and only a handover should expire any", expired, saved)
		}
		s.expect(strings.TrimSpace(strings.Repeat("- ", max(saved, 1000))))
	}
}

func TestEnablingWaitsUntilItsWindowHasSettled(t *testing.T) {
	s := newUnversionedScene(t)
	s.block(pulls())
	end := s.begin(func(c *session) error {
		err := enabling(c)
		if s.blocked != nil {
			t.Error("it has returned, and no owner has fenced the others")
		}
		return err
	})
	s.Run(time.Second)
	succeeds(t, end())
}

// The save's record has left, and has reached nobody, when versioning is enabled.
func TestASaveThatStraddlesEnablingDestroysNothing(t *testing.T) {
	s := newUnversionedScene(t)
	s.save("old")
	s.block(commits().from(s.n))
	end := s.begin(saving("k", "new", 1, nil))
	s.enable()
	succeeds(t, end())
	s.expect("new old")
}

// Its record has reached one owner, and wins by the pulls of the new window.
func TestASaveThatStraddlesEnablingLearnsItsOutcome(t *testing.T) {
	s := newUnversionedScene(t)
	s.save("old")
	s.block(commits().from(s.n).notTo(s.a))
	end := s.begin(saving("k", "new", 1, nil))
	s.block(commits().from(s.n), queries().from(s.n))
	s.enable()
	known.Bug(t, only(t, coord.ErrIndeterminate, end()))
}

// A plain save has reached one owner when versioning is enabled. The first versioned save reaches only another.
func TestNoFileIsCarriedThatAPlainSaveMayYetReplace(t *testing.T) {
	s := newUnversionedScene(t)
	s.save("old")
	s.block(scans(), commits().notTo(s.a))
	s.begin(saving("k", "plain", 1, nil))
	s.kill(s.n)
	s.n = s.nonOwners()[2]
	s.begin(enabling)
	s.Run(time.Second)
	isNew := func(p *world.Packet) bool { return commits()(p) && !p.Request.Commit.WriteBack }
	s.block(scans(), queries().to(s.a), requests(isNew).notTo(s.b))
	s.begin(saving("k", "lost", 1, nil))
	s.Run(time.Second)
	s.kill(s.n)
	s.block(scans(), queries().to(s.b))
	s.save("new")
	s.block()
	s.Run(aWhile)
	s.expect("new old")
}

// A removal has reached one owner. Repair spreads it beneath the promise of a save that has not seen it.
func TestNoRemovalIsFinishedThatMayYetLose(t *testing.T) {
	s := newVersionScene(t)
	first := s.save("1", "2")[0]
	s.block(scans(), commits().notTo(s.a))
	s.begin(removing(first))
	s.kill(s.n)
	s.n = s.nonOwners()[2]
	s.block(scans(), queries().to(s.a), commits().notTo(s.c))
	s.begin(saving("k", "3", 1, nil))
	s.Run(400 * ms)
	s.kill(s.n)
	s.n = s.nonOwners()[3]
	s.block(scans().to(s.c), scans().from(s.c), queries().to(s.c), commits().notTo(s.a))
	s.awaitOrFail(t, "the repair", func() bool { return new(s.recordOf(s.b.store, s.key())).IsUnfinished() })
	s.block(scans(), queries().to(s.c), commits().notTo(s.a))
	s.begin(saving("k", "4", 1, nil))
	s.kill(s.n)
	s.block(scans(), queries().to(s.a), queries().from(s.a))
	s.save("5")
	s.block()
	s.Run(aWhile)
	s.expect("5 2 1")
}

func TestAWriteThatLostIsNoVersion(t *testing.T) {
	s := newVersionScene(t)
	s.save("1")
	s.block(scans(), commits().notTo(s.a))
	s.begin(saving("k", "lost", 1, nil))
	s.kill(s.n)
	s.block(scans(), queries().to(s.a))
	s.save("2")
	s.block()
	s.Run(aWhile)
	s.expect("2 1")
}

// The lost write has carried the current version's row, and a read has then committed the old head again.
func TestAVersionCountsOnceThoughAWriteThatLostHasCarriedIt(t *testing.T) {
	s := newVersionScene(t)
	s.save("1")
	s.block(scans(), commits().notTo(s.a))
	s.begin(saving("k", "lost", 1, nil))
	s.kill(s.n)
	s.block(scans(), queries().to(s.a))
	s.do(t, s.other, reading(record.VersionRef{}))
	s.block()
	s.Run(aWhile)
	s.expect("1")
	if u := s.usageThrough(t, s.other); u.Files != 1 || u.Bytes != 1 {
		t.Errorf("one version counts as %+v", u)
	}
}

func TestDeleteMarkersKeepToTheQuota(t *testing.T) {
	s := newVersionScene(t)
	s.commandAndRun(t, time.Second, func(c *admin.Client) error {
		_, err := c.SetQuota(api.SetQuota{Bucket: "b", Files: new(int64(3)), Bytes: new(int64(1))})
		return err
	})
	first := s.save("1")[0]
	for range 2 {
		s.do(t, s.n, saving("k", "", -1, nil))
	}
	if err := s.try(s.n, saving("k", "", -1, nil)); !errors.Is(err, quota.ErrOverQuota) {
		t.Errorf("a marker past the quota ends with %v", err)
	}
	s.do(t, s.n, removing(first))
	s.save("2")
	s.expect("2 - -")
}

func TestAHeadBringsItsRowByRepairToo(t *testing.T) {
	s := newVersionScene(t)
	first := s.save("1")[0]
	collectsRow := func(p *world.Packet) bool { return p.Request.Collect != nil && p.Reply != nil }
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = commits().to(s.c)(p)
		if collectsRow(p) {
			p.Reply.Entries = slices.Clone(p.Reply.Entries)
			for i, e := range p.Reply.Entries {
				if record.IsRow(e.Key.Name) {
					p.Reply.Entries[i].Record = record.Record{} // as if it were on a later page
				}
			}
		}
	}
	s.save("2")
	s.awaitOrFail(t, "the repair", func() bool { return s.recordOf(s.c.store, s.key()).Meta.ETag == "2" })
	if row, err := s.c.store.Get(s.key().Row(first.ID), true); err != nil || len(row.Record.Inline) != 1 {
		t.Errorf("the head has come with the row %v, %v", recordText{&row.Record}, err)
	}
}

// The heir is removed after the removal of the current version has read it.
func TestARemovalRestoresNoVersionThatIsGone(t *testing.T) {
	s := newVersionScene(t)
	made := s.save("1", "2", "3")
	s.block(func(p *world.Packet) bool { return queries().from(s.n)(p) && p.Request.Query.Intent != wire.Look })
	end := s.begin(removing(made[2]))
	s.do(t, s.other, removing(made[1]))
	succeeds(t, end())
	s.expect("1")
}

// The current version is removed after a removal of the two before it has read them.
func TestVersionsThatAreRemovedTogetherTakeNoOtherAlong(t *testing.T) {
	s := newVersionScene(t)
	made := s.save("1", "2", "3", "4")
	s.block(func(p *world.Packet) bool { return queries().from(s.n)(p) && p.Request.Query.Intent != wire.Look })
	end := s.begin(func(c *session) error {
		order := object.Removals{Bucket: "b", Key: "k", IDs: []record.Ballot{made[1].ID, made[2].ID}}
		_, err := c.RemoveNoncurrent(access.Caller{}, order)
		return err
	})
	s.do(t, s.other, removing(made[3]))
	succeeds(t, end())
	s.expect("3 1")
}

func TestARemovalWhoseWriterDiesIsHiddenAndThenFinished(t *testing.T) {
	s := newVersionScene(t)
	first := s.save("1", "2")[0]
	s.block(func(p *world.Packet) bool { return commits()(p) && len(p.Request.Commit.Record.Head().Buried) > 0 })
	s.begin(removing(first))
	s.kill(s.n)
	s.block()
	s.expect("2")
	s.Run(aWhile)
	if row := s.recordOf(s.a.store, s.key().Row(first.ID)); row.Live {
		t.Errorf("the row is still %v", recordText{&row})
	}
}

// Between a listing's heads and its rows, a version is added and then an older one removed.
func TestAListingOfVersionsShowsOneInstant(t *testing.T) {
	s := newVersionScene(t)
	first := s.save("1", "2")[0]
	var got string
	s.block(requests(rowListings).from(s.n))
	end := s.begin(listing(coord.Selection{Limit: 9}, &got))
	s.save("3")
	s.do(t, s.other, removing(first))
	if err := end(); err != nil || got != "3 2" {
		t.Errorf("the versions are %q, with %v", got, err)
	}
}

func TestVersionsAreListedWhileTheirRouteChangesHands(t *testing.T) {
	s := newVersionScene(t)
	s.save("0", "1", "2")
	s.block(scans())
	s.commandAndRun(t, 2*aWhile, func(c *admin.Client) error {
		_, err := c.Move(api.Move{Bucket: "b", Replace: config.Copies, In: time.Second})
		return err
	})
	if r := s.config.Route(1); len(config.OwnersOf(r.Consulted(r.Last().Num))) < 2*config.Copies {
		t.Fatalf("the route is not between two sets of owners: %s", describeRoute(r))
	}
	s.save("3")
	s.expect("3 2 1 0")
}

// Each step of reclaiming meets a noncurrent version with a blob, and one of parts. It frees them once they are
// removed.
func TestANoncurrentVersionKeepsItsBytesUntilItIsRemoved(t *testing.T) {
	s := newVersionScene(t)
	var withBlob record.VersionRef
	s.do(t, s.n, saving("k", "blob", record.InlineLimit+1, &withBlob))
	s.block(scans(), commits().to(s.c)) // so that this owner takes the first head for displaced
	s.do(t, s.n, saveKInParts("parts"))
	file := s.recordOf(s.a.store, s.key())
	s.block(scans())
	s.save("last")
	s.block()
	s.handOverAndForget()
	s.handOverAndForget()
	s.do(t, s.other, func(c *session) error {
		return c.Multipart.Tidy(s.key().Bucket, record.Upload{File: "k", ID: file.Manifest.Upload})
	})
	for _, v := range []record.VersionRef{withBlob, file.Version()} {
		if err := s.try(s.other, reading(v)); err != nil {
			t.Fatalf("an old version cannot be read: %v", err)
		}
		s.do(t, s.other, removing(v))
	}
	s.Run(time.Minute)
	succeeds(t, s.noGarbage())
}

func (s *versionScene) setRules(rules ...config.LifecycleRule) {
	s.do(s.t, s.other, func(c *session) error { return c.SetLifecycle(access.Caller{}, "b", rules) })
}

// A newer version is removed after the rule has counted it.
func TestARuleRemovesNoVersionOnACountThatIsOutOfDate(t *testing.T) {
	s := newVersionScene(t)
	made, inCharge := s.save("1", "2", "3"), s.node(s.config.InCharge(s.key()))
	s.block(func(p *world.Packet) bool { return queries().from(inCharge)(p) && p.Request.Query.Intent != wire.Look })
	s.setRules(config.LifecycleRule{KeepNewer: 1})
	s.Run(aWhile)
	s.do(t, s.other, removing(made[1]))
	s.block()
	s.Run(aWhile)
	s.expect("3 1")
}

func TestRulesMakeATrashAndEmptyIt(t *testing.T) {
	s := newVersionScene(t)
	day := s.config.Settings.DayLength()
	s.setRules(config.LifecycleRule{Days: 3, NoncurrentDays: 2, AbortDays: 1}, config.LifecycleRule{LoneMarkers: true})
	s.Run(day)
	s.save("1", "2")
	s.do(t, s.n, func(c *session) error { _, err := sendK(c); return err })
	s.Run(day * 9 / 10)
	for _, want := range []string{"2 1", "2 1", "2", "- 2", "- 2", "", ""} {
		s.expect(want)
		s.Run(day)
	}
	var counted [4]int64
	for _, n := range s.nodes {
		for i, total := range []*atomic.Int64{
			&n.expired.Files, &n.expired.Versions, &n.expired.VersionBytes, &n.expired.Uploads,
		} {
			counted[i] += total.Load()
		}
	}
	if counted != [4]int64{1, 3, 2, 1} {
		t.Errorf("the files, versions, bytes and uploads that have expired count as %v", counted)
	}
	s.do(t, s.n, func(c *session) error {
		open, err := c.Uploads("b", "", record.Upload{}, 9)
		if len(open) > 0 {
			err = fmt.Errorf("%d uploads are still open", len(open))
		}
		return err
	})
}

func TestRulesExpireManyFilesOfABucketWithoutVersions(t *testing.T) {
	s := newUnversionedScene(t)
	s.setRules(config.LifecycleRule{Days: 1, Prefix: "trash/"})
	for i := range 300 {
		s.do(t, s.n, saving(fmt.Sprint("trash/", i), "trash", 1, nil))
	}
	s.save("kept")
	s.Run(2 * s.config.Settings.DayLength())
	s.expect("kept")
}

// Whoever reads the key between the two commits must meet a promise. Tidy relies on that.
func TestAHeadThatIsDecidedFirstGetsASecondPromise(t *testing.T) {
	s := newUnversionedScene(t)
	s.save("old")
	s.enable()
	s.block(func(p *world.Packet) bool { return commits()(p) && !p.Request.Commit.WriteBack })
	end := s.begin(saving("k", "new", 1, nil))
	if !s.contested() {
		t.Error("the new head is on its way, and there is no promise")
	}
	succeeds(t, end())
}
