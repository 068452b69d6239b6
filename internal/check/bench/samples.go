package bench

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const samplesFormat = 3

// Samples is every call of one Load, by the second of Unix time in which it was due. Waits are whole
// microseconds, as in the figures, so percentiles over several loads are exact.
type Samples struct {
	Format int
	// The load ran for all of the seconds in [From, To).
	From, To int64
	// Steps holds sorted waits, each as the difference from the one before.
	Steps map[SampleGroup][]int64
	Bytes map[int64]int64 // by second
	Timed []TimedCall
}

// SampleGroup is the calls of one kind and outcome that were due in one second.
type SampleGroup struct {
	Second int64
	Class  class
	Failed bool
}

// SaveSamples writes every call's wait, for Merge.
func (r *Result) SaveSamples(path string) error {
	saved := Samples{Format: samplesFormat, From: r.Began.Add(time.Second - 1).Unix(), Steps: map[SampleGroup][]int64{}}
	saved.Bytes, saved.Timed = map[int64]int64{}, r.Timed
	for _, s := range r.samples {
		group := SampleGroup{r.Began.Add(s.due).Unix(), s.class, s.failed}
		saved.Steps[group] = append(saved.Steps[group], s.wait.Microseconds())
		if getOrPut(&s) && !s.failed {
			saved.Bytes[group.Second] += int64(s.size)
		}
		if s.class < classTrickled {
			saved.To = max(saved.To, group.Second)
		}
	}
	for _, waits := range saved.Steps {
		slices.Sort(waits)
		for i := len(waits) - 1; i > 0; i-- {
			waits[i] -= waits[i-1]
		}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(packed).Encode(saved), packed.Close(), file.Close())
}

// LoadSamples reads what SaveSamples wrote.
func LoadSamples(path string) (*Samples, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var saved Samples
	packed, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		err = gob.NewDecoder(packed).Decode(&saved)
	}
	if err != nil || saved.Format != samplesFormat {
		return nil, errors.Join(fmt.Errorf("%s is not samples of format %d", path, samplesFormat), err)
	}
	return &saved, nil
}

// Merge sums up the calls that were due in the seconds [from, to) of Unix time, over several loads. Rate counts those that
// succeeded, however late. The machines' clocks must agree. Retries and CPU time are not carried over.
func Merge(from, to int64, loads ...*Samples) *Result {
	r := &Result{Began: time.Unix(from, 0), Seconds: float64(to - from)}
	within := func(second int64) bool { return second >= from && second < to }
	for _, saved := range loads {
		for group, steps := range saved.Steps {
			if !within(group.Second) {
				continue
			}
			s := sample{due: time.Duration(group.Second-from) * time.Second, class: group.Class, failed: group.Failed}
			for _, step := range steps {
				s.wait += time.Duration(step) * time.Microsecond
				r.samples = append(r.samples, s)
			}
			if !group.Failed && group.Class < classTrickled {
				r.Rate += float64(len(steps)) / r.Seconds
			}
		}
		for second := from; second < to; second++ {
			r.Bytes += saved.Bytes[second]
		}
		for _, call := range saved.Timed {
			if within(call.Due.Unix()) {
				r.Timed = append(r.Timed, call)
			}
		}
	}
	slices.SortFunc(r.samples, func(a, b sample) int { return cmp.Compare(a.due, b.due) })
	r.summarize()
	return r
}
