// Package storm runs Baton's main job on a local cluster: under load, every route changes hands at one instant while a server
// fails. `baton demo` shows it, and an end-to-end test checks it.
package storm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
)

// Options describe a storm.
type Options struct {
	Skew     time.Duration // that of the cluster
	Workload bench.Workload
	Client   bench.Client
	// Rate is the load in requests a second. If it is 0, the load is Share of the capacity that a first run measures.
	Rate, Share float64
	Replace     int           // how many owners of each route change; 0 is a calm run with no move
	Loan        time.Duration // if set, the routes are handed back this long after the boundary
	Fault       Fault
	Outage      time.Duration
	// Balancer, if set, is a file such as deploy/haproxy.cfg. Plain clients then reach the servers through haproxy.
	// Without it they use every server, but for a victim on which they would hang.
	Balancer string
	// Gateways, if above 0, is how many gateways plain clients use instead.
	Gateways int
	// AvoidVictim keeps plain clients off the victim whatever the fault.
	AvoidVictim bool
	// SecondMove orders another move of a fifth of the routes just after the boundary.
	SecondMove bool
	// AwaitCoding holds the load back until the files that were written beforehand are coded.
	AwaitCoding bool
	// Explain adds why the slowest calls were slow.
	Explain bool

	// Fleet is set if the cluster is a lived-in one. The storm fills it up first, and checks its old files too.
	Fleet *LivedIn

	// Say is told of each event, and of the load once a second. Progress is told of the longer steps.
	Say      func(string)
	Progress bench.Progress
}

// The cluster that the storm is defined on.
const (
	Servers = 9
	Skew    = 2 * time.Second
)

const (
	victim          = "s1" // among so many routes, every server is an old owner, a new owner and a coordinator
	lead            = 10 * time.Second
	secondOrdered   = time.Second // after the boundary
	secondStarts    = 8 * time.Second
	capacityFor     = 5 * time.Second
	capacityWorkers = 128
	completeTimeout = 5 * time.Minute
	statusPoll      = 100 * time.Millisecond
)

// Default returns the storm in full: 5,000 routes replace all three owners while a server is killed.
// Its share of capacity leaves room for the handovers of nine servers on a machine with two cores.
func Default() Options {
	w := bench.DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Tricklers = 5000, 4, 4, 8
	return Options{Skew: Skew, Workload: w, Client: bench.Plain, Share: 0.25, Replace: 3, Fault: Kill, Outage: 12 * time.Second, SecondMove: true}
}

// Validate names the first option that is out of range.
func (o Options) Validate() error {
	_, known := faultKinds()[o.Fault]
	switch {
	case !known:
		return fmt.Errorf("the fault must be one of %s", Faults())
	case o.Balancer != "" && (o.Client != bench.Plain || o.AvoidVictim):
		return errors.New("a balancer is for plain clients that use every server")
	case o.Gateways < 0 || o.Gateways > maxGateways:
		return fmt.Errorf("the number of gateways must be from 0 to %d", maxGateways)
	case o.Gateways > 0 && (o.Client != bench.Plain || o.AvoidVictim || o.Balancer != ""):
		return errors.New("gateways are for plain clients that use every server, with no balancer")
	case o.Loan < 0 || o.Loan > time.Minute:
		return errors.New("the loan must be from 0 to a minute")
	case o.Replace < 0 || o.Replace > 3:
		return errors.New("the number of owners to replace must be from 0 to 3")
	case o.Outage <= 0 || o.Outage > time.Minute:
		return errors.New("the outage must be above 0 and at most a minute")
	case !(o.Share > 0 && o.Share <= 4):
		return errors.New("the share of capacity must be above 0 and at most 4")
	}
	return errors.Join(o.Workload.Validate(), o.Client.Validate(), bench.Pace{Rate: o.Rate, Workers: 1}.Validate())
}

type storm struct {
	Options
	cluster  *local.Running
	operator *admin.Client
	figures  *Figures
}

// Run runs a storm with valid options on a cluster that has no buckets but the workload's. It returns figures if the load ran, and an
// error if anything went wrong, a call failed or a promise was broken.
func Run(ctx context.Context, cluster *local.Running, o Options) (*Figures, error) {
	operator, hangUp, err := Operator(cluster.Cluster)
	if err != nil {
		return nil, err
	}
	defer hangUp()
	target := Target(cluster, o.Client)
	target.Explain = o.Explain
	if o.Balancer != "" {
		proxy, err := StartHAProxy(ctx, o.Balancer, filepath.Dir(cluster.File), target.Endpoints)
		if err != nil {
			return nil, err
		}
		defer proxy.Stop()
		target.Endpoints, target.Proxies, target.Direct = []string{proxy.URL}, []int{proxy.PID}, false
	} else if o.Gateways > 0 {
		program, err := os.Executable()
		if err != nil {
			return nil, err
		}
		if target.Endpoints, target.Proxies, err = StartGateways(ctx, cluster, program, o.Gateways); err != nil {
			return nil, err
		}
		target.Direct = false
	} else if (o.AvoidVictim || faultKinds()[o.Fault].silences) && o.Client == bench.Plain {
		target.Endpoints = slices.DeleteFunc(target.Endpoints, func(e string) bool { return e == cluster.Process(victim).Endpoint })
	}
	b, err := bench.New(target, o.Workload)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	if err := b.Prepare(ctx, o.Progress); err != nil {
		return nil, err
	}
	if o.Fleet != nil {
		o.Say(fmt.Sprintf("Filling the disks to %.0f%%.", 100*Fullness))
		if err := o.Fleet.Fill(ctx); err != nil {
			return nil, err
		}
	}
	if o.AwaitCoding {
		if err := AwaitCoding(ctx, operator, o.Say); err != nil {
			return nil, err
		}
	}

	s := &storm{Options: o, cluster: cluster, operator: operator, figures: &Figures{Offered: o.Rate}}
	if o.Rate == 0 {
		o.Say(fmt.Sprintf("Measuring capacity with %d clients for %v.", capacityWorkers, capacityFor))
		s.figures.Capacity = b.Run(ctx, bench.Pace{Workers: capacityWorkers, MainOnly: true}, capacityFor)
		s.figures.Offered = max(1, o.Share*s.figures.Capacity.Rate)
	}
	o.Say(fmt.Sprintf("Sending %.0f requests a second.", s.figures.Offered))
	load := b.Start(ctx, bench.Pace{Rate: s.figures.Offered})
	stormErr := s.runEvents(ctx, load)
	s.figures.Load = load.Stop()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	s.figures.Span = s.figures.Load.Around(s.figures.Boundary)
	if o.Explain {
		at := s.figures.Boundary
		s.figures.Explanation = s.figures.Load.Explain(at, at.Add(-bench.SpanBefore), at.Add(bench.SpanAfter))
	}
	s.figures.History, err = b.Verify(ctx, history.PromisedRefusal, o.Progress)
	if o.Fleet != nil {
		err = errors.Join(err, o.Fleet.Verify(ctx, o.Progress))
	}
	for _, r := range []*bench.Result{s.figures.Capacity, s.figures.Load} {
		if r != nil {
			err = errors.Join(err, r.Err())
		}
	}
	return s.figures, errors.Join(stormErr, err)
}
