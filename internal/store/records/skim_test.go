package records

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

// skimLive returns the live names from one on, and the Skim that found them.
func (r *rig) skimLive(from string, rows int, visit func()) (names []string, k *Skim, next string) {
	k = &Skim{Bucket: 1, End: record.FirstInternal, Rows: rows, Hide: true}
	r.must(r.do(func() (err error) {
		next, err = r.Skim(k, from, func(e *record.Entry) bool {
			if e.Record.Live {
				names = append(names, e.Key.Name)
			}
			visit()
			return true
		})
		return err
	}))
	return names, k, next
}

func TestASkimReadsARunOfTombstonesOnce(t *testing.T) {
	r := started(t, 1)
	for i := range 500 {
		r.commit(tombstone(key(1000+i), ballot(1)))
	}
	r.commit(inlineEntry(key(2000), ballot(1), 1))
	if names, _, next := r.skimLive("", 300, func() {}); len(names) > 0 || next != key(1300).Name {
		t.Fatalf("with 300 rows to read, it showed %v and stopped at %q", names, next)
	}
	for _, want := range []int{201, 1} {
		names, k, _ := r.skimLive("", 1000, func() {})
		if read := 1000 - k.Rows; read != want || !k.Hid || !slices.Equal(names, []string{key(2000).Name}) {
			t.Errorf("it read %d rows, not %d, and showed %v (hid: %v)", read, want, names, k.Hid)
		}
	}
}

// Files are written into gaps between skims and during them.
func TestASkimShowsEveryFileThatCameBeforeIt(t *testing.T) {
	eachSeed(t, 20, func(t *testing.T, seed uint64) {
		r, live, counter := started(t, seed), map[string]bool{}, 0
		draw := func() record.Entry {
			counter++
			k := key(10 + r.world.IntN(40))
			live[k.Name] = r.world.IntN(5) == 0
			if live[k.Name] {
				return inlineEntry(k, ballot(counter), 1)
			}
			return tombstone(k, ballot(counter))
		}
		for range 100 {
			r.commit(draw())
			r.skimLive(key(10+r.world.IntN(40)).Name, r.world.IntN(50), func() {
				if r.world.IntN(4) == 0 {
					_ = r.Submit(Batch{Commit: new(draw())}).Wait()
				}
			})
			var want []string
			for name, ok := range live {
				if ok {
					want = append(want, name)
				}
			}
			slices.Sort(want)
			if got, _, _ := r.skimLive("", 100, func() {}); !slices.Equal(got, want) {
				t.Fatalf("it showed %v, not %v", got, want)
			}
		}
	})
}

// uncompacted stands for an index that takes long to step over deleted rows at the start of a range.
type uncompacted struct {
	disk.Index
	rt     env.Runtime
	below  string
	crawls int
}

func (x *uncompacted) Range(from, to []byte) disk.Range {
	rows := x.Index.Range(from, to)
	return func(yield func(key, value []byte) bool) error {
		if table(from[0]) == entries && string(from) < x.below {
			x.crawls++
			env.Sleep(x.rt, 100*time.Millisecond)
		}
		return rows(yield)
	}
}

func TestASkimCrawlsOverDeletedRowsOnce(t *testing.T) {
	r := started(t, 1)
	r.commit(inlineEntry(key(5), ballot(1), 1))
	index := &uncompacted{Index: r.index, rt: r.process, below: string(entries.key(key(5)))}
	r.index = index
	for range 3 {
		if names, k, _ := r.skimLive("", 10, func() {}); len(names) != 1 || k.Hid {
			t.Fatalf("it showed %v (hid: %v)", names, k.Hid)
		}
	}
	if index.crawls != 1 {
		t.Errorf("it crawled %d times", index.crawls)
	}
}

func TestGapsAreBounded(t *testing.T) {
	var g gaps
	g.add(gap{bucket: 1, from: "a", to: "z"}, nil)
	for i := range 3 * maxGaps {
		g.cut(record.Key{Bucket: 1, Name: fmt.Sprintf("k%06d", i)})
		if g.tree.Len() > maxGaps {
			t.Fatalf("there are %d gaps", g.tree.Len())
		}
	}
}
