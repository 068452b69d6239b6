package admission

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	capacity = 10_000 // requests a second
	transit  = time.Millisecond
	step     = 100 * time.Microsecond

	// longQueue is the largest closed loop that is promised no refusal.
	longQueue = 512
)

var seed = flag.Uint64("seed", 1, "the seed of the model's arrivals")

// model is a door in front of a server that takes its requests in turn, on a clock of its own.
type model struct {
	door
	clock   time.Duration
	rng     *rand.Rand
	speed   float64 // the share of capacity that the server has
	credit  float64
	drag    time.Duration // what each request at work adds to the transit of the others
	paused  bool          // requests pile up outside
	outside []*job        // those that have
	working []*job
	delayed []*job // refusals
	away    []*job // those that wait for other servers, and use no core meanwhile
	jobs    map[*Seat]*job
	teams   []*team

	longestQueue int
}

// team is an open loop, a closed loop, or both.
type team struct {
	first, buckets uint64
	rate           float64
	clients, busy  int
	pool           int     // if not 0, the open loop sends nothing while so many are in flight
	hangs          float64 // the share of its requests that never end
	writes         int64   // if not 0, its requests are writes of so many bytes
	rerouted       bool
	peers          func() time.Duration // if set, how long a request first waits for other servers
	due            time.Duration

	refused, delayed int
	waits            []time.Duration
}

type job struct {
	Seat
	team *team
	due  time.Duration
	back time.Duration // when its peers have answered
}

func arrivals(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 2)) }

func newModel(teams ...*team) *model {
	m := &model{rng: arrivals(*seed), speed: 1, jobs: map[*Seat]*job{}, teams: teams}
	m.init(4, func(t *Seat) {
		m.decide(m.jobs[t])
		delete(m.jobs, t)
	})
	return m
}

func (m *model) decide(j *job) {
	switch {
	case j.state != running:
		j.team.refused++
		if j.delay > 0 {
			j.team.delayed++
			m.delayed = append(m.delayed, j)
		} else {
			j.team.busy--
		}
	case j.team.peers != nil:
		j.back = m.clock + j.team.peers()
		at, _ := slices.BinarySearchFunc(m.away, j, func(a, b *job) int { return cmp.Compare(a.back, b.back) })
		m.away = slices.Insert(m.away, at, j)
	case m.rng.Float64() >= j.team.hangs:
		m.working = append(m.working, j)
	}
}

// run forgets the teams' figures, and then lets time pass.
func (m *model) run(d time.Duration) {
	for _, t := range m.teams {
		t.refused, t.delayed, t.waits, t.due = 0, 0, nil, m.clock
	}
	m.longestQueue = 0
	for end := m.clock + d; m.clock < end; m.clock += step {
		for _, t := range m.teams {
			for ; t.rate > 0 && t.due <= m.clock; t.due += time.Duration(m.rng.ExpFloat64() / t.rate * float64(time.Second)) {
				if t.pool == 0 || t.busy < t.pool {
					m.send(t)
				}
			}
			for t.busy < t.clients {
				m.send(t)
			}
		}
		if !m.paused {
			m.serve()
		}
	}
}

func (m *model) send(t *team) {
	t.busy++
	seat := Seat{Write: t.writes > 0, Bytes: t.writes, Rerouted: t.rerouted}
	m.outside = append(m.outside, &job{Seat: seat, team: t, due: m.clock})
}

func (m *model) serve() {
	// Reading a request is five times as quick as serving it.
	for n := 0; n < 5*int(capacity*step/time.Second) && len(m.outside) > 0; n++ {
		j := m.outside[0]
		m.outside = m.outside[1:]
		m.arrive(&j.Seat, j.team.first+uint64(m.rng.IntN(int(j.team.buckets))), m.clock)
		if j.state == waiting {
			m.jobs[&j.Seat] = j
		} else {
			m.decide(j)
		}
	}
	for ; len(m.delayed) > 0 && m.clock-m.delayed[0].arrived >= m.delayed[0].delay; m.delayed = m.delayed[1:] {
		m.delayed[0].team.busy--
	}
	for ; len(m.away) > 0 && m.away[0].back <= m.clock; m.away = m.away[1:] {
		m.working = append(m.working, m.away[0])
	}
	m.credit = min(m.credit, 1) + m.speed*capacity*step.Seconds()
	for ; m.credit >= 1 && len(m.working) > 0 && m.clock-m.working[0].started >= transit+m.drag*time.Duration(len(m.working)-1); m.credit-- {
		j := m.working[0]
		m.working = m.working[1:]
		j.team.busy--
		j.team.waits = append(j.team.waits, m.clock-j.due)
		m.leave(&j.Seat, m.clock)
	}
	if m.waiting() > 0 && m.clock%wakeEvery == 0 {
		m.wake(m.clock)
	}
	m.longestQueue = max(m.longestQueue, m.waiting())
}

func (m *model) floods(id uint64) bool { return m.buckets[id] != nil && m.buckets[id].floods }

func (t *team) p99() time.Duration {
	slices.Sort(t.waits)
	return t.waits[len(t.waits)*99/100]
}
