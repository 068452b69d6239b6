package fleet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/check/bench"
)

// starvedAbove is the share of its CPU that a load machine may lose to its host's other guests. Past it, the machine's
// waits say more about it than about the store, so the table gives the figures both with it and without.
const starvedAbove = 0.2

// results are the files that one run left, by host.
type results struct {
	name           string
	seconds        map[string][]second
	phases         map[string][]countdown
	links          map[string][]links
	verdicts       map[string][]verdict
	flatOut, paced map[string]*bench.Samples
}

// readResults reads all folders that match a pattern.
func readResults(name, pattern string) (r *results, err error) {
	r = &results{name: name}
	read(&r.seconds, &err, pattern, secondsFile, readLines[second])
	read(&r.phases, &err, pattern, phasesFile, readLines[countdown])
	read(&r.links, &err, pattern, linksFile, readLines[links])
	read(&r.verdicts, &err, pattern, verdictFile, readLines[verdict])
	read(&r.flatOut, &err, pattern, flatOutFile, bench.LoadSamples)
	read(&r.paced, &err, pattern, pacedFile, bench.LoadSamples)
	if err == nil && len(r.flatOut)+len(r.paced) == 0 {
		err = fmt.Errorf("%s has no file HOST%s or HOST%s", pattern, flatOutFile, pacedFile)
	}
	return r, err
}

// read does nothing once there is an error.
func read[T any](into *map[string]T, err *error, pattern, end string, parse func(path string) (T, error)) {
	paths, globErr := filepath.Glob(filepath.Join(pattern, "*"+end))
	*into, *err = map[string]T{}, cmp.Or(*err, globErr)
	for i := 0; *err == nil && i < len(paths); i++ {
		host := strings.TrimSuffix(filepath.Base(paths[i]), end)
		if _, twice := (*into)[host]; twice {
			*err = fmt.Errorf("%s has two files %s: give each run a pattern of its own", pattern, host+end)
		} else {
			(*into)[host], *err = parse(paths[i])
		}
	}
}

// readLines leaves out a last line that the loss of a machine has cut short.
func readLines[T any](path string) (all []T, _ error) {
	text, err := os.ReadFile(path)
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var value T
		if err := json.Unmarshal(line, &value); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, value)
	}
	return all, err
}

// hosts returns the machines that ran a role, in order of name.
func (r *results) hosts(of role) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.seconds)), func(host string) bool {
		return !slices.ContainsFunc(r.seconds[host], func(s second) bool { _, ok := s.Grew[counter(of)]; return ok })
	})
}

// span is some whole seconds of a run, in Unix time.
type span struct {
	*results
	title    string
	from, to int64
	loads    map[string]*bench.Samples
}

// spans returns those that a run has: flat out, and the paced load before, around and after its events.
func (r *results) spans() []span {
	whole := func(title string, loads map[string]*bench.Samples) span {
		s := span{results: r, title: title, loads: loads}
		var begins, ends []int64
		for _, load := range loads {
			begins, ends = append(begins, load.From), append(ends, load.To)
		}
		if len(loads) > 0 {
			// A machine that has fallen behind begins late. It must not cut the others' seconds out of the table.
			s.from, s.to = median(begins), median(ends)
		}
		return s
	}
	paced := whole("Calm, at the fixed rate", r.paced)
	all := []span{whole("Flat out", r.flatOut), paced}
	event := func(title string, from, to time.Time) {
		all[1].to = min(all[1].to, from.Unix())
		all = append(all, span{r, title, max(from.Unix(), paced.from), min(to.Unix(), paced.to), r.paced})
	}
	for _, c := range r.courses() {
		switch c.phase {
		case standInPhase:
			if len(all) == 2 && c.began.Unix() >= paced.from { // it is the paced load's first event
				event("A fault: from 5 s before a server counted as down to 25 s after", c.began.Add(-bench.SpanBefore), c.began.Add(bench.SpanAfter))
			}
		case settlePhase:
			event("The main job: from 5 s before the move to 25 s after", c.began.Add(-bench.SpanBefore), c.began.Add(bench.SpanAfter))
		case drainPhase:
			event("During the drain", c.began, cmp.Or(c.last, time.Unix(paced.to, 0)).Add(time.Second))
		}
	}
	return slices.DeleteFunc(all, func(s span) bool { return s.from >= s.to })
}

func median[T cmp.Ordered](values []T) T {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// grew returns what a machine counted in the span, and for how many of its seconds it was recorded.
func (s span) grew(host string) (sum counters, seconds float64) {
	sum = counters{}
	from, to := time.Unix(s.from, 0), time.Unix(s.to, 0)
	for _, line := range s.seconds[host] {
		length := line.To.Sub(line.From)
		within := length - max(0, from.Sub(line.From)) - max(0, line.To.Sub(to))
		if within <= 0 {
			continue
		}
		seconds += within.Seconds()
		for name, value := range line.Grew {
			sum[name] += value * within.Seconds() / length.Seconds()
		}
	}
	return sum, seconds
}

// total adds up a counter over the machines of a role.
func (s span) total(of role, name counter) (sum float64) {
	for _, host := range s.hosts(of) {
		grew, _ := s.grew(host)
		sum += grew[name]
	}
	return sum
}

// rates returns how fast each counter grew on each machine of a role, while it was recorded.
func (s span) rates(of role) map[string]counters {
	all := map[string]counters{}
	for _, host := range s.hosts(of) {
		if grew, seconds := s.grew(host); seconds > 0 {
			for name := range grew {
				grew[name] /= seconds
			}
			all[host] = grew
		}
	}
	return all
}

func (c counters) cores() float64 {
	return c[programsCPU] + c[networkCPU] + c[diskWaitCPU] + c[stolenCPU] + c[idleCPU]
}

// starved names the load machines that lost too much of their CPU.
func (s span) starved() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.loads)), func(host string) bool {
		grew, _ := s.grew(host)
		return grew[stolenCPU] <= starvedAbove*grew.cores()
	})
}

// merge sums up the calls of all load machines but some.
func (s span) merge(but ...string) *bench.Result {
	var loads []*bench.Samples
	for host, load := range s.loads {
		if !slices.Contains(but, host) {
			loads = append(loads, load)
		}
	}
	return bench.Merge(s.from, s.to, loads...)
}

// course is one run of a phase, from when work appeared until none was left. A time that did not come is zero.
type course struct {
	phase                     phase
	most, left                int64
	began, half, ninety, last time.Time
	why                       []string // while the last of it was left
}

// courses are in the order in which they began.
func (r *results) courses() (all []course) {
	open := map[phase]int{}
	for _, line := range slices.Concat(slices.Collect(maps.Values(r.phases))...) {
		i, ok := open[line.Phase]
		if !ok {
			i, all = len(all), append(all, course{phase: line.Phase, began: line.At})
			open[line.Phase] = i
		}
		c := &all[i]
		c.left = line.Left
		if c.left > c.most {
			c.most, c.half, c.ninety = c.left, time.Time{}, time.Time{}
		}
		if c.left*2 <= c.most {
			c.half = cmp.Or(c.half, line.At)
		}
		if c.left*10 <= c.most {
			c.ninety = cmp.Or(c.ninety, line.At)
		}
		if c.left > 0 {
			c.why = line.Why
		} else {
			c.last = line.At
			delete(open, line.Phase)
		}
	}
	return all
}

// backlog returns how many MB were overdue for coding at a second of Unix time.
func (r *results) backlog(at int64) (left int64) {
	for _, line := range slices.Concat(slices.Collect(maps.Values(r.phases))...) {
		if line.Phase == codingPhase && line.At.Unix() < at {
			left = line.Left
		}
	}
	return left
}
