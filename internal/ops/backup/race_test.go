package backup

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var raceSeeds = flag.Int("races", 300, "how many random schedules each race of several commands gets")

// command is one process of a race. It returns the name of a snapshot that it has reported as complete, if any.
type command func(s *site, v *Vault) (complete string)

func creates(name string, shard Shard) command {
	return func(s *site, v *Vault) string {
		created, err := v.Create(s.t.Context(), Create{Cluster: s.cluster.client(nil), Name: name}, s.options(shard))
		if err != nil || !created.Complete {
			return ""
		}
		return created.Snapshot
	}
}

// createsWithoutKept sees a cluster that lacks b/kept, so its snapshot does not keep that object for another run.
func createsWithoutKept(name string, shard Shard) command {
	return func(s *site, v *Vault) string {
		other := *s
		other.cluster = s.cluster.clone()
		other.cluster.remove("b/kept")
		return creates(name, shard)(&other, v)
	}
}

func prunes(keep time.Duration, abandon ...string) command {
	return func(s *site, v *Vault) string {
		_, _ = v.Prune(s.t.Context(), Prune{Keep: keep, Abandon: abandon}, s.options(Shard{})) // it may refuse
		return ""
	}
}

// turn lets a process make so many calls to the vault.
type turn struct{ process, calls int }

const toTheEnd = math.MaxInt

// process is a command each of whose calls to the vault waits for its turn.
type process struct {
	mu       sync.Mutex
	waiting  []waitingCall
	calls    int
	complete string
}

type waitingCall struct {
	text    string
	proceed chan struct{}
}

func (p *process) wait(r *http.Request) error {
	call := waitingCall{r.Method + " " + r.URL.Path + " " + r.URL.Query().Get("prefix"), make(chan struct{})}
	p.mu.Lock()
	p.waiting = append(p.waiting, call)
	p.mu.Unlock()
	<-call.proceed
	return nil
}

// step lets one call through, and returns "" once the command has ended.
func (p *process) step() string {
	synctest.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) == 0 {
		return ""
	}
	slices.SortFunc(p.waiting, func(a, b waitingCall) int { return strings.Compare(a.text, b.text) })
	call := p.waiting[0]
	p.waiting, p.calls = p.waiting[1:], p.calls+1
	close(call.proceed)
	return call.text
}

// race runs the commands on a copy of the site: by the turns, and then each to its end. It returns their calls.
func (s *site) race(commands []command, turns ...turn) (calls []int) {
	synctest.Test(s.t, func(t *testing.T) {
		s := s.clone(t)
		var trace []string
		var processes []*process
		for i, run := range commands {
			p := new(process)
			processes, turns = append(processes, p), append(turns, turn{i, toTheEnd})
			go func() { p.complete = run(s, s.vault(p.wait)) }()
			synctest.Wait()
		}
		for _, turn := range turns {
			for range turn.calls {
				call := processes[turn.process].step()
				if call == "" {
					break
				}
				trace = append(trace, fmt.Sprint(turn.process, " ", call))
			}
		}
		var reported []string
		for _, p := range processes {
			calls, reported = append(calls, p.calls), append(reported, p.complete)
		}
		if err := s.judge(reported, trace); err != nil {
			t.Fatalf("%v\nafter the turns %v:\n%s", err, turns, strings.Join(trace, "\n"))
		}
	})
	return calls
}

// judge wants every snapshot whole, at least one, and each that was reported still there unless another follows it.
func (s *site) judge(reported, trace []string) error {
	v := s.vault(nil)
	runs, err := v.survey(s.t.Context())
	if err != nil {
		return err
	}
	if len(runs.snapshots) == 0 {
		return errors.New("lost: no snapshot is left")
	}
	for _, h := range runs.snapshots {
		verified, err := v.Verify(s.t.Context(), h.Name, s.options(Shard{}))
		if err == nil {
			err = verified.Failed.Err()
		}
		if err != nil {
			return fmt.Errorf("lost: the snapshot %s: %w", h.Name, err)
		}
	}
	newest := runs.snapshots[len(runs.snapshots)-1]
	madeInRace := slices.ContainsFunc(trace, func(call string) bool {
		return strings.Contains(call, "PUT /vault/"+snapshotsFolder+newest.Name+" ")
	})
	for _, name := range reported {
		if name != "" && runs.isRemoved(name) && !madeInRace {
			return fmt.Errorf("lost: %s was reported as complete, and only the older %s is left", name, newest.Name)
		}
	}
	return nil
}

// atEveryStepOf stops one command after each of its calls, and the other after each of its own. The first then runs
// to its end, and so does the second. The two also swap roles. The turns in between come after the first stop.
func (s *site) atEveryStepOf(a, b int, commands []command, between ...turn) {
	for _, first := range []int{a, b} {
		second := a + b - first
		for i, more := 0, true; more; i++ {
			more = false
			for j := 0; ; j++ {
				turns := slices.Concat([]turn{{first, i}}, between, []turn{{second, j}, {first, toTheEnd}})
				calls := s.race(commands, turns...)
				more = more || i < calls[first]
				if j >= calls[second] {
					break
				}
			}
		}
	}
}

// racingSite has one snapshot, s1. The cluster still has one of its files, and has a new one.
func racingSite(t *testing.T) *site {
	t.Parallel()
	s := newSite(t)
	s.store.careless = true
	s.cluster.save("b/kept", "1")
	s.cluster.save("b/deleted", "2")
	s.create("s1")
	s.cluster.remove("b/deleted")
	s.cluster.save("b/new", "3")
	return s
}

// While the first command is stopped, another snapshot is made, so the run's base expires.
func TestARunAndAPruneAtEveryStep(t *testing.T) {
	commands := []command{creates("run", Shard{}), prunes(0), createsWithoutKept("other", Shard{})}
	// The other snapshot begins first, so the run is the newer one and stays.
	slices.Reverse(commands)
	racingSite(t).atEveryStepOf(2, 1, commands, turn{0, toTheEnd})
}

// The run has chosen its base before the prune begins, writes its plan at each step of the prune, and reuses the
// base's entries. It ends only after the prune.
func TestARunThatBeginsInsideAPruneAndOutlastsIt(t *testing.T) {
	s := racingSite(t)
	var calls []string
	creates("run", Shard{})(s, s.clone(t).vault(func(r *http.Request) error {
		s.store.mu.Lock()
		defer s.store.mu.Unlock()
		calls = append(calls, r.Method+" "+strings.Split(r.URL.Path+"/", "/")[2])
		return nil
	}))
	toPlan, toReceipt := slices.Index(calls, "PUT runs"), slices.Index(calls, "PUT ends")
	commands := []command{createsWithoutKept("other", Shard{}), prunes(0), creates("run", Shard{})}
	for i, more := 0, true; more; i++ {
		turns := []turn{{2, toPlan}, {0, toTheEnd}, {1, i}, {2, toReceipt - toPlan}, {1, toTheEnd}}
		more = i < s.race(commands, turns...)[1]
	}
}

func TestARunAndItsAbandoningAtEveryStep(t *testing.T) {
	racingSite(t).atEveryStepOf(0, 1, []command{creates("run", Shard{}), prunes(0, "run")})
}

// While the first command is stopped, a second process finishes the same run.
func TestASlowTwinOfARunAndAPruneAtEveryStep(t *testing.T) {
	commands := []command{createsWithoutKept("run", Shard{}), prunes(0), creates("run", Shard{})}
	s := racingSite(t)
	s.atEveryStepOf(2, 1, commands, turn{0, toTheEnd})
	// Now the slow one has begun first, so the quick one's head does not name its receipt.
	slices.Reverse(commands)
	for i := range s.race(commands)[0] {
		s.race(commands, turn{0, i}, turn{2, toTheEnd}, turn{1, toTheEnd})
	}
}

// While a prune is stopped, twice over a run finishes and another prune removes its base.
func TestAPruneThatOthersOvertake(t *testing.T) {
	s := racingSite(t)
	s.create("s2")
	_, err := s.prune(Prune{})
	must(t, err)
	commands := []command{prunes(0), creates("s3", Shard{}), prunes(0), creates("s4", Shard{}), prunes(0)}
	for i := range s.race(commands)[0] {
		for j := range 12 {
			s.race(commands, turn{0, i}, turn{1, toTheEnd}, turn{2, toTheEnd},
				turn{0, j}, turn{3, toTheEnd}, turn{4, toTheEnd})
		}
	}
}

func TestManyCommandsInRandomTurns(t *testing.T) {
	s := racingSite(t)
	all := []command{
		creates("", Shard{}), createsWithoutKept("", Shard{}), createsWithoutKept("other", Shard{}),
		creates("run", Shard{0, 2}), creates("run", Shard{1, 2}),
		createsWithoutKept("run", Shard{0, 2}), createsWithoutKept("run", Shard{1, 2}),
		prunes(0), prunes(0), prunes(time.Hour, "run"),
	}
	for seed := range uint64(*raceSeeds) {
		random, commands := rand.New(rand.NewPCG(seed, 0)), slices.Clone(all)
		random.Shuffle(len(commands), func(i, j int) { commands[i], commands[j] = commands[j], commands[i] })
		commands = commands[:3+random.IntN(len(commands)-2)]
		var turns []turn
		for range random.IntN(40) {
			turns = append(turns, turn{random.IntN(len(commands)), 1 + random.IntN(1<<random.IntN(8))})
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { s.clone(t).race(commands, turns...) })
	}
}
