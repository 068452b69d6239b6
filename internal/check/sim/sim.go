package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"baton.example/baton/internal/check/memledger"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
)

// Result is what one seed did.
type Result struct {
	// Err is the first broken promise, or nil.
	Err     error
	Reached Reached
	// Steps and Elapsed say how long the run was, in events and in fake time.
	Steps   int
	Elapsed time.Duration
}

// sim is one run. Only what is under "the product" is known to the code under test.
type sim struct {
	*world.World
	profile
	// stillRead is a file whose download a script is holding up. Its blobs must stay, even if it has been replaced.
	stillRead record.Record

	// The product.
	net     *world.Network
	ledger  *memledger.Ledger
	nodes   []*node // in order of server id, once they have all registered
	members []*member

	// outside is the process of the operator. No fault touches it.
	outside *world.Process
	// storming is set while faults of every kind are being drawn.
	storming bool
	// salvaging is set once the operator may let groups complete on two faults, and salvaged once the config does so.
	salvaging, salvaged bool
	// everPlanned is set once any route has had a move planned, for which any server may be copying.
	everPlanned bool
	// overdrawn are the groups that have done without a member beside a fault that nobody had seen.
	overdrawn []record.GroupID
	// mends undo the faults that are in force. Each does so at most once.
	mends []func()
	biases

	// config is the ledger's latest, which no process need have seen yet.
	config  *config.Config
	configs map[config.Version]*config.Config // all that it has held
	keys    []*key
	teams   []*team

	versioning *versioning // nil except in RunVersions
	consumer   *consumer   // nil except in RunFeed
	quotaWatch *quotaWatch // nil except in RunQuotas

	orders   int // the commands on keys and quotas that have not returned
	calls    []*call
	uploads  []*multipart
	prepared []*multipart // before the storm
	drained  *node
	requests int
	puts     map[string]*call // by ETag
	facts    map[record.Key]*fact
	// changed is set when a disk or the config has changed since the invariants were last checked.
	changed bool
	reached Reached
	codecs  stripe.Codecs
}

// Run simulates one seed. If trace is not nil, every event is written to it.
func Run(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawProfile, func(s *sim) []func() {
		if s.isDrill {
			return []func(){s.begin, world.Pick(s.World, s.drill, s.drill, s.drill, s.restartWhileFull, s.deleteWithoutControl), s.recover}
		}
		return []func(){s.begin, s.storm, s.outlastOneFault, s.recover}
	})
}

func newSim(w *world.World, p profile) *sim {
	p.settings.CodeAbove = cmp.Or(p.settings.CodeAbove, 1) // its blobs are small, and would never be coded
	return &sim{
		World: w, profile: p, net: world.NewNetwork(w), outside: w.NewProcess("operator"),
		config: &config.Config{}, configs: map[config.Version]*config.Config{},
		puts: map[string]*call{}, facts: map[record.Key]*fact{}, reached: Reached{},
		biases: biases{spreads: map[spreadID]*spread{}, starved: map[asker]time.Duration{}, lingering: map[asker]time.Duration{}},
	}
}

func run(seed uint64, trace io.Writer, draw func(*world.World) profile, phases func(*sim) []func()) Result {
	w := world.New(seed)
	defer w.Close()
	w.Trace = trace
	s := newSim(w, draw(w))
	s.Logf("seed %d: %+v", seed, s.profile)
	s.net.Meddle, s.Stall = s.meddle, s.stall

	for _, phase := range append(phases(s), s.awaitFeed, s.checkBuffers) {
		if s.Err() == nil {
			phase()
		}
	}
	return Result{Err: errors.Join(s.Err(), s.checkUploads(), s.checkVersions(), s.checkHistory()), Reached: s.reached, Steps: s.Steps(), Elapsed: s.Elapsed()}
}

// begin starts the cluster and creates its buckets, with no faults.
func (s *sim) begin() {
	s.startControlPlane()
	s.startNodes()
	s.addKeys()
	for _, name := range s.buckets() {
		s.createBucket(name)
	}
	s.await("creating the buckets", 5*time.Second, func() bool { return int(s.config.LastBucket) == len(s.buckets()) })
	s.watchInvariants()
	s.watchVersions()
	if s.Chance(pLoseReleases) {
		s.Logf("every release will be lost")
		s.loseReleases()
	}
	if s.prefilled {
		p := &prober{sim: s, limit: refusalLimit}
		p.everyKey(p.put)
	}
	s.beginVersioning()
	s.beginFeed()
	if s.pMultipart > 0 && !s.isDrill { // in a storm, few uploads get as far as their last part
		for range 4 {
			s.beginUpload(world.Pick(s.World, s.keys...), func(u *multipart) { s.prepared = append(s.prepared, u) })
		}
		s.await("sending parts", refusalLimit, func() bool { return len(s.prepared) == len(s.uploads) })
	}
}

// await runs the world until done holds, and fails the run if that takes longer than limit.
func (s *sim) await(what string, limit time.Duration, done func() bool) {
	if !s.RunUntil(limit, done) {
		s.failf(Stuck, "%s took more than %v\n%s", what, limit, s.describeRoutes())
	}
}

// Check names one of the simulation's checks. Its failures wrap it.
type Check string

// The checks.
const (
	History   Check = "history"   // what the clients saw is linearizable, with the right bytes
	Synced    Check = "synced"    // an acknowledged write would survive a power loss on two servers
	Value     Check = "value"     // no quorum could return a value older than an acknowledged one
	Bytes     Check = "bytes"     // no quorum could pick a record whose bytes are gone
	Uploads   Check = "uploads"   // a multipart upload keeps its parts, and is completed or aborted but not both
	Floor     Check = "floor"     // what is forgotten can no longer be needed, and cannot come back
	Fence     Check = "fence"     // nothing from an earlier window lands on a server that has answered under a later one
	Abandoned Check = "abandoned" // no new ballot is sent for a client that has gone
	Restart   Check = "restart"   // an intact disk opens with all that it showed, and a lost one is noticed
	Identity  Check = "identity"  // no server opens a disk that is another's
	Drained   Check = "drained"   // no route needs a server whose drain has returned
	Stopped   Check = "stopped"   // a redeploy stops only servers that are cleared, and that no request consults
	Access    Check = "access"    // a key reaches its own buckets and no others, until it is revoked
	Usage     Check = "usage"     // a calm bucket's count is exact
	Quota     Check = "quota"     // a calm bucket takes what fits, and passes its quota by no more than the margin
	Stuck     Check = "stuck"     // the cluster makes progress
	Untidy    Check = "untidy"    // in the end there are three copies of each file, and nothing else
	Crowded   Check = "crowded"   // in the end the copies of each route and group span as many zones as they can
	Leaked    Check = "leaked"    // in the end every buffer has been released
)

func (c Check) Error() string { return string(c) }

func (s *sim) failf(check Check, format string, args ...any) {
	s.Fail(fmt.Errorf("%w: at %.6fs: %s", check, s.Elapsed().Seconds(), fmt.Sprintf(format, args...)))
}

// repeat calls f at random intervals of up to gap, until the storm ends.
func (s *sim) repeat(gap time.Duration, f func()) {
	s.during(s.Between(0, gap), func() {
		f()
		s.repeat(gap, f)
	})
}

// during calls f after d, unless the storm has ended by then.
func (s *sim) during(d time.Duration, f func()) {
	s.After(d, func() {
		if s.storming {
			f()
		}
	})
}
