// Package workers runs jobs on reused goroutines. A new goroutine copies its stack several times as that grows, which
// costs more than most calls between servers do.
package workers

import "sync"

// maxIdle bounds the goroutines that stay after a burst.
const maxIdle = 512

// Pool starts each job at once. The worker that became idle last gets the next job.
type Pool[Job any] struct {
	do    func(Job)
	limit int

	mu      sync.Mutex
	idle    []chan Job
	running int // idle ones included
	stopped bool
}

// New returns a Pool in which up to limit jobs run at a time.
func New[Job any](limit int, do func(Job)) *Pool[Job] { return &Pool[Job]{do: do, limit: limit} }

// Start reports whether a worker took the job. It never blocks.
func (p *Pool[Job]) Start(j Job) bool {
	p.mu.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		jobs := p.idle[last]
		p.idle = p.idle[:last]
		p.mu.Unlock()
		jobs <- j
		return true
	}
	defer p.mu.Unlock()
	if p.running == p.limit || p.stopped {
		return false
	}
	p.running++
	jobs := make(chan Job, 1)
	jobs <- j
	go p.work(jobs)
	return true
}

func (p *Pool[Job]) work(jobs chan Job) {
	for j := range jobs {
		p.do(j)
		if !p.rest(jobs) {
			return
		}
	}
}

// rest reports whether the worker is wanted for another job.
func (p *Pool[Job]) rest(jobs chan Job) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == maxIdle || p.stopped {
		p.running--
		return false
	}
	p.idle = append(p.idle, jobs)
	return true
}

// Stop refuses further jobs, and ends each worker once it is idle. It does not wait.
func (p *Pool[Job]) Stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, jobs := range p.idle {
		close(jobs)
	}
	p.idle, p.stopped = nil, true
}
