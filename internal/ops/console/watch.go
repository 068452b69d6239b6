package console

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

const (
	// An overview is cached for restFactor times as long as it took to make, which bounds the load that the console puts on the
	// controller. With no page open, it rests for idleFactor times as long.
	restFactor, idleFactor = 4, 50

	sampleEvery = time.Second
	keptSamples = int(time.Hour / sampleEvery)
)

// sample is a moment of the charts.
type sample struct {
	At int64 `json:"at"` // in Unix milliseconds, by the controller's clock
	api.Traffic
	Down int `json:"down"`
}

// moment has the handovers that no plan has ordered, as they were from some time on. The controller forgets them once they are complete.
type moment struct {
	At         int64          `json:"at"`
	Boundaries []api.Boundary `json:"boundaries"`
}

// watcher lets any number of open pages share one request to the controller, and remembers what a new page has missed.
type watcher struct {
	operator *admin.Client

	asking sync.Mutex // held while the controller is asked, and covers the next three
	value  *api.Overview
	err    error
	until  time.Time

	mu        sync.Mutex
	samples   []sample
	handovers []moment
	servers   []api.Server // of the last overview that came
	members   []admin.Member
	answering string // what is known of the servers while there is no controller
	gateways  []gatewayState
	vault     vaultState
}

func (w *watcher) overview() (*api.Overview, error) {
	w.asking.Lock()
	defer w.asking.Unlock()
	if began := time.Now(); began.After(w.until) {
		w.value, w.err = w.operator.Overview()
		w.until = time.Now().Add(min(max(restFactor*time.Since(began), 200*time.Millisecond), 2*time.Second))
		if w.err == nil && w.value.Status != nil {
			w.remember(w.value)
		}
	}
	return w.value, w.err
}

func (w *watcher) remember(o *api.Overview) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.servers, w.answering = o.Servers, ""
	s := sample{At: o.Time.UnixMilli(), Traffic: o.Traffic}
	unplanned := slices.DeleteFunc(append([]api.Boundary{}, o.Boundaries...), func(b api.Boundary) bool { return b.Plan != "" })
	if n := len(w.handovers); n == 0 || !slices.Equal(w.handovers[n-1].Boundaries, unplanned) {
		w.handovers = append(w.handovers[max(0, n+1-keptSamples):], moment{s.At, unplanned})
	}
	if n := len(w.samples); n > 0 && time.UnixMilli(w.samples[n-1].At).Sub(o.Time).Abs() < sampleEvery {
		return
	}
	for _, server := range o.Servers {
		if server.Health == api.Down {
			s.Down++
		}
	}
	w.samples = append(w.samples[max(0, len(w.samples)+1-keptSamples):], s)
}

// Watch samples the cluster and probes its control members, whether or not a page is open, until ctx ends.
func (c *Console) Watch(ctx context.Context) {
	repeat := func(step func() (rest time.Duration)) {
		for ctx.Err() == nil {
			select {
			case <-time.After(step()):
			case <-ctx.Done():
			}
		}
	}
	// Apart, so that a member that hangs holds up no sample.
	go repeat(c.watcher.probeMembers)
	go repeat(func() time.Duration { return c.probeGateways(ctx) })
	if c.Snapshots != nil {
		go repeat(func() time.Duration { return c.lookAtVault(ctx) })
	}
	repeat(c.watcher.sample)
}

func (c *Console) probeGateways(ctx context.Context) time.Duration {
	gateways := c.Gateways.probeAll(ctx)
	c.watcher.mu.Lock()
	defer c.watcher.mu.Unlock()
	c.watcher.gateways = gateways
	return sampleEvery
}

func (w *watcher) probeMembers() time.Duration {
	members := w.operator.Members()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.members = members
	return sampleEvery
}

func (w *watcher) sample() time.Duration {
	began := time.Now()
	if _, err := w.overview(); err == nil {
		return min(max(sampleEvery, idleFactor*time.Since(began)), 5*time.Second)
	}
	w.mu.Lock()
	servers := w.servers
	w.mu.Unlock()
	if len(servers) > 0 {
		words := fmt.Sprintf("%d of %d servers answer.", w.operator.Answering(servers), len(servers))
		w.mu.Lock()
		w.answering = words
		w.mu.Unlock()
	}
	return sampleEvery
}

// outage says what is known while there is no controller.
func (w *watcher) outage() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	up := len(slices.DeleteFunc(slices.Clone(w.members), func(m admin.Member) bool { return !m.Up }))
	return fmt.Errorf("%d of %d control members answer. %s", up, len(w.members), w.answering)
}

func (c *Console) getOverview(w http.ResponseWriter, _ *http.Request, _ visitor) {
	overview, err := c.watcher.overview()
	c.watcher.mu.Lock()
	members, gateways := c.watcher.members, c.watcher.gateways
	var vault *vaultState
	if c.Snapshots != nil {
		vault = new(c.watcher.vault)
	}
	c.watcher.mu.Unlock()
	if err != nil {
		answer(w, http.StatusBadGateway, struct {
			Error   string         `json:"error"`
			Members []admin.Member `json:"members"`
		}{c.watcher.outage().Error(), members})
		return
	}
	answer(w, http.StatusOK, struct {
		*api.Overview
		Members  []admin.Member `json:"members"`
		Gateways []gatewayState `json:"gateways,omitempty"`
		Backup   *vaultState    `json:"backup,omitempty"`
	}{overview, members, gateways, vault})
}

func (c *Console) getSamples(w http.ResponseWriter, _ *http.Request, _ visitor) {
	c.watcher.mu.Lock()
	samples := append([]sample{}, c.watcher.samples...)
	c.watcher.mu.Unlock()
	answer(w, http.StatusOK, samples)
}

func (c *Console) getHandovers(w http.ResponseWriter, _ *http.Request, _ visitor) {
	c.watcher.mu.Lock()
	handovers := append([]moment{}, c.watcher.handovers...)
	c.watcher.mu.Unlock()
	answer(w, http.StatusOK, handovers)
}
