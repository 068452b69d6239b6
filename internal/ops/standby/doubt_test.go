package standby

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestAComparisonSettlesADoubt(t *testing.T) {
	for name, test := range map[string]struct {
		last func(*summary)
		want config.Break
	}{
		"nothing lost":                      {func(*summary) {}, config.Unbroken},
		"still comparing":                   {func(s *summary) { s.Compared = false }, config.Doubted},
		"before this doubt":                 {func(s *summary) { s.Breaks.Source-- }, config.Doubted},
		"a loss":                            {func(s *summary) { s.FoundLoss = true }, config.Broken},
		"a removal as the last doubt ended": {func(s *summary) { s.FoundLoss, s.LossAfter = true, 1 }, config.Unbroken},
	} {
		t.Run(name, func(t *testing.T) {
			withControlPair(t, func(p *controlPair) {
				p.a.create("x")
				key := p.a.createKey("x")
				p.expectEqual()
				p.a.idle.Store(true)
				p.a.boot(1, true)
				p.a.boot(2, true)
				v := &view{teams: p.carry()}
				v.breaks = breaksOf(v.teams)
				var all [partitions]summary
				for part := range all {
					all[part] = summary{Breaks: v.breaks, Compared: true}
				}
				test.last(&all[partitions-1])
				p.b.check(p.b.settleDoubt(v, all))

				p.a.revoke(key)
				p.a.create("new")
				p.expect(p.carry().Break == test.want, "the doubt has the wrong outcome")
				own := p.b.config()
				p.expect(own.Key(key) == nil && own.BucketNamed("new") != nil, "the teams of an intact config are not carried")
			})
		})
	}
}

func TestAConfigThatWentBackStillTakesRightsAway(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		setPolicy := func(policy *config.Policy) {
			p.a.change("x", wire.BucketChange{Action: wire.SetOption, Option: config.ItsPolicy, From: &config.Options{Policy: policy}})
		}
		p.a.create("x")
		setPolicy(&config.Policy{Text: "public"})
		leaked := p.a.createKey("x")
		snapshot := p.a.ledger.all()
		lost := p.a.createKey("x")
		p.expectEqual()
		p.a.startFrom(snapshot)
		p.carry()
		p.a.revoke(leaked)
		setPolicy(nil)
		p.carry()
		own := p.b.config()
		p.expect(own.Key(leaked) == nil && own.BucketNamed("x").Policy == nil, "a right outlasts its end")
		p.expect(own.Key(lost) != nil, "a key is gone with no accept")

		p.b.check(p.b.Admin.AcceptBreak(own, p.a.config()))
		p.expectEqual()
		p.expect(!p.b.config().HasRevoked(lost), "no import can bring back a key that nobody has revoked")
	})
}

func TestAPointThatTheSourceCannotCheckIsABreak(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.expectEqual()
		later := p.a.config()
		for range config.KeptHashes + 1 {
			var err error
			later, _, err = later.Apply(new(config.Delta).Encode())
			p.a.check(err)
		}
		p.expect(!p.b.config().Site.Trusts(later), "a rollback while no worker ran would be followed")
	})
}

func TestNothingIsResolvedDuringABreak(t *testing.T) {
	p := resume(saved{})
	p.take(passOf(5))
	wantResolved(t, p, second(5))
	p.noteBreaks(breaks{Open: true})
	p.take(passOf(9))
	wantResolved(t, p, second(5))
	p.noteBreaks(breaks{Accepted: 1})
	wantResolved(t, p, second(5))
}

func TestAFileWhoseBytesTheSourceHasLostIsKept(t *testing.T) {
	whole := record.Record{Origin: record.Ballot{Counter: 1}, Live: true}
	lost := whole
	lost.Lost = true
	for _, accepted := range []bool{false, true} {
		h := record.Histories{
			Have: []record.Listed{{Source: whole.Source()}}, Want: []record.Listed{{Source: whole.Source(), Lost: true}},
			Intact: true, Released: func(record.Listed) bool { return accepted },
		}
		file, version := record.JudgeCopy(&whole, &lost, true, accepted) == record.CopyIsKept, h.Plan().Kept
		if file == accepted || version == accepted {
			t.Errorf("accepted: %v, the file is kept: %v, the version is kept: %v", accepted, file, version)
		}
	}
}

func TestAKeyThatIsClearedWithdrawsTheResolvedTime(t *testing.T) {
	p := resume(saved{})
	p.take(passOf(5))
	wantResolved(t, p, second(5))
	f := p.owe(1, "mended", second(5))
	p.reopen(f)
	wantResolved(t, p, time.Time{})
	p.copied(f)
	wantResolved(t, p, second(5))
}

func TestANullVersionAccountsOnlyForAnEarlierOne(t *testing.T) {
	version := func(date uint64, null bool) record.Listed {
		return record.Listed{Source: record.Source{Origin: record.Ballot{Counter: date * uint64(time.Second)}}, Null: null}
	}
	for name, test := range map[string]struct {
		have []record.Listed
		want bool
	}{
		"an earlier null version": {[]record.Listed{version(1, true)}, true},
		"a later null version":    {[]record.Listed{version(4, true)}, false},
		"another version too":     {[]record.Listed{version(1, true), version(2, false)}, false},
	} {
		c := versionCopy{Histories: record.Histories{Have: test.have, Want: []record.Listed{version(3, true)}}}
		if got := c.sourceHasRemoved(); got != test.want {
			t.Errorf("the source lacks %s, and that passes for a removal: %v", name, got)
		}
	}
}

// listsOneFile is a site whose every bucket has a file, and that refuses all else.
type listsOneFile struct{}

func (listsOneFile) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if !r.URL.Query().Has(extension.ResyncParam) {
		w.WriteHeader(http.StatusForbidden)
	}
	_, _ = w.WriteString(`{"files": [{"key": "only copy"}]}`)
	return w.Result(), nil
}

func TestABucketWithFilesThatGoesDuringADoubtIsKept(t *testing.T) {
	withControlPair(t, func(p *controlPair) {
		p.a.create("x", "y")
		p.expectEqual()
		p.a.idle.Store(true)
		p.a.boot(1, true)
		p.a.boot(2, true)
		own, source := p.b.config(), p.a.config()
		v := &view{teams: &teams{Source: source, Standby: own, Break: own.Site.BreakOf(source), Gone: []*config.Bucket{own.BucketNamed("x")}}}
		v.breaks = breaksOf(v.teams)
		var all [partitions]summary
		for part := range all {
			all[part] = summary{Breaks: v.breaks, Compared: true}
		}
		p.b.check(p.b.settleDoubt(v, all))
		p.expect(p.b.config().Site.BreakOf(source) == config.Doubted, "the doubt ends before the bucket has been looked at")

		store, err := remote.New(&local.Cluster{Servers: []local.Process{{Endpoint: "http://fake.test"}}})
		p.b.check(err)
		store.Transport, p.b.Store = listsOneFile{}, store
		w := &worker{Pair: p.pair(), copySlots: make(chan struct{}, 1)}
		w.view.Store(v)
		p.b.check(w.dropBucket(p.Context(), v, v.Gone[0]))
		p.expect(p.b.config().Site.BreakOf(source) == config.Broken, "the bucket's files do not make the doubt a break")
	})
}
