package rpc

import "sync"

// maxIdleWorkers bounds the goroutines that stay after a burst.
const maxIdleWorkers = 512

// workers runs jobs on reused goroutines, whose stacks have already grown. The one that became idle last gets the next job.
type workers struct {
	do func(job)

	mu      sync.Mutex
	idle    []chan job
	running int // idle ones included
	stopped bool
}

// start reports whether a worker took the job. It never blocks.
func (w *workers) start(j job) bool {
	w.mu.Lock()
	if last := len(w.idle) - 1; last >= 0 {
		jobs := w.idle[last]
		w.idle = w.idle[:last]
		w.mu.Unlock()
		jobs <- j
		return true
	}
	defer w.mu.Unlock()
	if w.running == maxHandlers || w.stopped {
		return false
	}
	w.running++
	jobs := make(chan job, 1)
	jobs <- j
	go w.work(jobs)
	return true
}

func (w *workers) work(jobs chan job) {
	for j := range jobs {
		w.do(j)
		if !w.rest(jobs) {
			return
		}
	}
}

// rest reports whether the worker is wanted for another job.
func (w *workers) rest(jobs chan job) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.idle) == maxIdleWorkers || w.stopped {
		w.running--
		return false
	}
	w.idle = append(w.idle, jobs)
	return true
}

func (w *workers) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, jobs := range w.idle {
		close(jobs)
	}
	w.idle, w.stopped = nil, true
}
