package sim

import (
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
)

// catchUpLimit is how long one server may honor a key that all the others know to be revoked.
const catchUpLimit = 2 * time.Second

// team is the holder of an access key.
type team struct {
	id config.KeyID
	// buckets are those that had the names in the order when the controller took it.
	buckets map[string]record.BucketID

	revoking bool
	// confirmed says since when, by s.clock, the command has vouched that a server refuses the key.
	confirmed map[*node]time.Duration
	// unaware are the servers not yet seen with a config that has dropped the key.
	unaware []*node
	// overdue, if not zero, is when even the last of them must refuse it.
	overdue time.Duration
}

func (s *sim) createKey() {
	order := api.CreateKey{Name: "team", Write: world.Pick(s.World, s.buckets(), s.buckets()[:1], s.buckets()[len(s.buckets())-1:])}
	s.command(func() {
		key, err := s.operator().CreateKey(order)
		s.Logf("operator: create a key for %v: %+v, error %v", order.Write, key, err)
		if err != nil {
			return
		}
		t := &team{buckets: map[string]record.BucketID{}, confirmed: map[*node]time.Duration{}, unaware: slices.Clone(s.nodes)}
		t.id, _ = config.ParseKeyID(key.AccessKey)
		for _, name := range order.Write {
			t.buckets[name] = s.configs[t.id.Born-1].BucketNamed(name).ID
		}
		s.teams = append(s.teams, t)
	})
}

// revokeKey often keeps the news from one server, for longer than that server may go by its own config.
func (s *sim) revokeKey() {
	t, n, lasting := world.Pick(s.World, s.teams...), world.Pick(s.World, s.nodes...), catchUpLimit+s.Between(0, 2*time.Second)
	if t.revoking {
		return
	}
	t.revoking = true
	switch s.IntN(5) {
	case 0:
		s.laggard, s.lagsUntil = n, s.Elapsed()+lasting
	case 1:
		s.during(lasting, s.isolate(n.name, true, true))
	case 2:
		s.during(lasting, s.pause(n.process))
	}
	s.during(lasting-s.UpTo(200*ms), func() { s.requestAs(t, n) })
	s.command(func() {
		revoked, err := s.operator().RevokeKey(t.id.String())
		s.Logf("operator: revoke %v: %+v, error %v", t.id, revoked, err)
		if err != nil {
			return
		}
		for _, n := range s.nodes {
			if revoked.Everywhere || slices.Contains(revoked.Confirmed, n.name) {
				t.confirmed[n] = s.clock()
			}
		}
		s.during(0, func() { s.requestAs(t, n) })
	})
}

func (s *sim) watchRevocations() {
	s.repeat(invariantsEvery, func() {
		for _, t := range s.teams {
			t.unaware = slices.DeleteFunc(t.unaware, func(n *node) bool {
				return n.serving() && n.coord.Config().Version >= t.id.Born && n.coord.Config().Key(t.id) == nil
			})
			if len(t.unaware) <= 1 && t.overdue == 0 {
				t.overdue = s.clock() + catchUpLimit
			}
		}
	})
}

func (s *sim) teamRequest() {
	if n := s.coordinator(nil); n != nil {
		s.requestAs(world.Pick(s.World, s.teams...), n)
	}
}

// requestAs asks for any bucket, whether or not it is the team's.
func (s *sim) requestAs(t *team, n *node) {
	k, ignore := world.Pick(s.World, world.Pick(s.World, s.keys...), s.keys[len(s.keys)-1]), func(bool) {}
	switch {
	case !n.serving():
	case s.Chance(0.6) || !s.mayWrite(k):
		c := s.newCall(k, history.Get)
		c.team = t
		s.runGet(n, c, ignore)
	default:
		s.writes--
		c := s.newWrite(k, s.Chance(s.pDelete), s.Chance(s.pConditional))
		c.team = t
		s.write(n, c, ignore)
	}
}

// serve runs a call on a server, under its team's key if it has one. The request returns the coordinator's answer.
// Unlike the S3 front end it lets in a key with no right on the bucket, so that the coordinator alone must refuse it.
func (s *sim) serve(n *node, c *call, request func(*session) error) {
	t := c.team
	s.on(n, func(co *session) {
		if t == nil {
			_ = request(co) // it has told the history
			return
		}
		overdue := t.overdue != 0 && c.Start > t.overdue
		s.reachIf(staleServerAsked, overdue && slices.Contains(t.unaware, n))
		barred := s.barred(n, c, overdue)
		key, err := authenticate(co, t.id)
		s.Logf("%s: key %v for %v: error %v", n.name, t.id, c.Key, err)
		if err != nil {
			s.answer(c, history.Refused, record.Ballot{})
		} else {
			err = request(co.As(key))
		}
		s.checkAccess(n, c, barred, err)
	})
}

// authenticate does as the S3 front end does with a request whose signature holds.
func authenticate(co *session, id config.KeyID) (*config.Key, error) {
	cfg, err := co.Recent()
	if err == nil && cfg.Version < id.Born {
		cfg, err = co.Latest()
	}
	if err != nil {
		return nil, err
	}
	if cfg.Key(id) == nil {
		return nil, access.ErrDenied
	}
	return cfg.Key(id), nil
}

// barred says why a call that begins now must be refused. It is empty if it need not be.
func (s *sim) barred(n *node, c *call, overdue bool) Mark {
	switch granted := c.team.buckets[c.Key.Bucket]; {
	case overdue || c.team.confirmed[n] != 0:
		return revokedDenied
	case granted == 0:
		return strangerDenied
	case s.bucketID(c.key) > granted:
		return heirDenied
	}
	return ""
}

func (s *sim) checkAccess(n *node, c *call, barred Mark, err error) {
	t, granted := c.team, c.team.buckets[c.Key.Bucket]
	if at := t.confirmed[n]; barred == "" && at != 0 && c.uploaded > at {
		barred = uploadCutShort
	}
	served, source := c.Outcome == history.OK || c.Outcome == history.ConditionFailed, s.puts[etag(c.Value)]
	s.reachIf(keyServed, served)
	switch {
	case barred != "" && c.Outcome != history.Refused && (served || c.Kind != history.Get):
		s.failf(Access, "%s let %v at %v (error %v), where the rule is: %s", n.name, t.id, c.Key, err, barred)
	case barred != "":
		s.reach(barred)
	case served && c.Kind == history.Get && source != nil && source.bucket != granted:
		s.failf(Access, "%s gave %v a file of bucket %d, and its right is to bucket %d", n.name, t.id, source.bucket, granted)
	case errors.Is(err, access.ErrDenied) && !t.revoking && s.config.Bucket(granted) != nil:
		s.failf(Access, "%s refused %v its own %v", n.name, t.id, c.Key)
	}
}

// checkGranted sees every record that is sent, so it finds a write to another's bucket that is never acknowledged too.
func (s *sim) checkGranted(commit *wire.Commit) {
	put := s.putOf(&commit.Record)
	if put == nil {
		return
	}
	put.bucket = commit.Key.Bucket
	if put.team != nil && put.team.buckets[put.Key.Bucket] != put.bucket {
		s.failf(Access, "%v was sent to bucket %d, on which %v has no right", writeText{put}, put.bucket, put.team.id)
	}
}
