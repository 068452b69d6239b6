package records

import (
	"errors"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

func TestAStoreStopsOnceItsFilesAreCutShortOrRemoved(t *testing.T) {
	openSegment := func(r *rig) string { return segmentOf(journalLane, r.state.Applied[journalLane].Segment()).fileName() }
	harms := map[string]func(*rig) error{
		"cut short": func(r *rig) error {
			f, err := r.disk.Open(openSegment(r))
			if err != nil {
				return err
			}
			return errors.Join(f.Truncate(0), f.Close())
		},
		"removed": func(r *rig) error { return r.disk.Remove(openSegment(r)) },
	}
	value := Batch{Values: []Value{{Name: "a", Data: []byte("b")}}}
	for name, harm := range harms {
		for _, idle := range []bool{false, true} {
			r, acknowledged := started(t, 1), false
			r.process.Do(time.Minute, func() {
				env.Sleep(r.process, time.Second)
				if err := harm(r); err != nil {
					t.Error(err)
				}
				if idle {
					env.Sleep(r.process, 2*probeEvery)
				} else {
					acknowledged = r.Submit(value).Wait() == nil
				}
			})
			if acknowledged || len(r.fatals) != 1 || errors.Is(r.fatals[0], ErrCorrupt) {
				t.Errorf("%s, idle %v: acknowledged is %v, and the store stopped for %v", name, idle, acknowledged, r.fatals)
			}
		}
	}
}

func TestAStoreStopsOnceItsIndexLosesATable(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.pebble = vfs.NewCrashableMem() })
	r.process.Do(time.Minute, func() { env.Sleep(r.process, 2*probeEvery) })
	names, err := r.pebble.List("")
	r.must(errors.Join(append(r.fatals, err)...))
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			r.must(r.pebble.Remove(name))
		}
	}
	r.process.Do(time.Minute, func() { env.Sleep(r.process, 2*probeEvery) })
	if len(r.fatals) != 1 || !errors.Is(r.fatals[0], fs.ErrNotExist) && !errors.Is(r.fatals[0], disk.ErrCutShort) {
		t.Errorf("the store stopped for %v", r.fatals)
	}
}
