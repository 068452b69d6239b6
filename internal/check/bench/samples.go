package bench

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

const samplesFormat = 2

// savedSamples is every call of one Load, by the second of Unix time in which it was due. Waits are whole
// microseconds, as in the figures, so percentiles over several loads are exact.
type savedSamples struct {
	Format int
	// The load ran for all of the seconds in [From, To).
	From, To int64
	// Steps holds sorted waits, each as the difference from the one before.
	Steps map[sampleGroup][]int64
}

type sampleGroup struct {
	Second int64
	Class  class
	Failed bool
}

// SaveSamples writes every call's wait, for Merge.
func (r *Result) SaveSamples(path string) error {
	saved := savedSamples{Format: samplesFormat, From: r.Began.Add(time.Second - 1).Unix(), Steps: map[sampleGroup][]int64{}}
	for _, s := range r.samples {
		group := sampleGroup{r.Began.Add(s.due).Unix(), s.class, s.failed}
		saved.Steps[group] = append(saved.Steps[group], s.wait.Microseconds())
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

func loadSamples(path string) (saved savedSamples, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return saved, err
	}
	packed, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		err = gob.NewDecoder(packed).Decode(&saved)
	}
	if err != nil || saved.Format != samplesFormat {
		return saved, errors.Join(fmt.Errorf("%s is not samples of format %d", path, samplesFormat), err)
	}
	return saved, nil
}

// Merge sums up the calls of several loads, over the whole seconds in which all of them ran. Rate counts the calls that
// were due then and succeeded, however late. The machines' clocks must agree. Retries and CPU time are not carried over.
func Merge(paths ...string) (*Result, error) {
	all := make([]savedSamples, len(paths))
	from, to := int64(0), int64(math.MaxInt64)
	for i, path := range paths {
		var err error
		if all[i], err = loadSamples(path); err != nil {
			return nil, err
		}
		from, to = max(from, all[i].From), min(to, all[i].To)
	}
	if len(paths) == 0 || from >= to {
		return nil, errors.New("there is no second in which all the loads ran")
	}
	r := &Result{Began: time.Unix(from, 0), Seconds: float64(to - from)}
	for _, saved := range all {
		for group, steps := range saved.Steps {
			if group.Second < from || group.Second >= to {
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
	}
	slices.SortFunc(r.samples, func(a, b sample) int { return cmp.Compare(a.due, b.due) })
	r.summarize()
	return r, nil
}
