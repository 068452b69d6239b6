package standby

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
)

func second(n int) time.Time { return time.Unix(int64(n), 0).UTC() }

func passOf(resolved int, keys ...string) *api.Passed {
	passed := &api.Passed{Checkpoint: []byte{1}, Resolved: second(resolved)}
	for _, key := range keys {
		passed.Changes = append(passed.Changes, api.FileChange{Bucket: 1, Key: key})
	}
	return passed
}

func allTeams() sight { return sight{teamsUntil: second(1e6), hasTeams: true} }

func wantResolved(t *testing.T, p *progress, want time.Time) {
	t.Helper()
	p.sum(allTeams())
	if !p.Resolved.Equal(want) {
		t.Fatalf("resolved at %v, want %v", p.Resolved, want)
	}
}

func takenOver(t *testing.T, p *progress) *progress {
	t.Helper()
	p.sum(allTeams())
	_, text, err := p.encode()
	var s saved
	if err != nil || json.Unmarshal(text, &s) != nil {
		t.Fatalf("%v: %s", err, text)
	}
	return resume(s)
}

// Each step takes a second. A key's value is the second of its write.
func TestTheResolvedTimeNeverPassesAMissingWrite(t *testing.T) {
	keys := []string{"a", "b", "c"}
	for seed := range uint64(300) {
		random, p := rand.New(rand.NewPCG(seed, 0)), resume(saved{})
		writes, standby, read := map[string][]int{}, map[string]int{}, map[string]int{}
		owed := map[string]*owedFile{}
		note := func(files []*owedFile) {
			for _, f := range files {
				owed[f.Key] = f
			}
		}
		var hints []string
		for at := 1; at < 400; at++ {
			key := keys[random.IntN(len(keys))]
			switch f, step := owed[key], random.IntN(20); {
			case step < 3:
				writes[key], hints = append(writes[key], at), append(hints, key)
			case step < 7:
				files, _ := p.take(passOf(at, hints...))
				note(files)
				hints = nil
			case step == 7:
				p = takenOver(t, p)
				note(p.Files)
			case f == nil:
			case !f.copying:
				f.copying, read[key] = true, slices.Max(writes[key])
			case step < 11:
				p.failed(f, "")
			default:
				standby[key] = read[key]
				if !p.copied(f) {
					delete(owed, key)
				}
			}
			p.sum(allTeams())
			for key, all := range writes {
				if i, _ := slices.BinarySearch(all, standby[key]+1); i < len(all) && second(all[i]).Before(p.Resolved) {
					t.Fatalf("seed %d: resolved at %d without the write of %s at %d", seed, p.Resolved.Unix(), key, all[i])
				}
			}
		}
		if p.Resolved.Before(second(150)) {
			t.Fatalf("seed %d: busy keys held the resolved time at %d", seed, p.Resolved.Unix())
		}
	}
}

func TestListingsAndTeamsHoldTheResolvedTime(t *testing.T) {
	p, keys := resume(saved{}), api.KeyRange{Bucket: 1}
	p.take(passOf(5))
	p.sum(sight{teamsUntil: second(3)})
	if !p.Resolved.Equal(second(3)) {
		t.Fatalf("resolved at %v, past the teams", p.Resolved)
	}
	for _, at := range []int{6, 7} {
		p.take(&api.Passed{Resolved: second(at), Resync: []api.KeyRange{keys}})
	}
	p = takenOver(t, p)
	wantResolved(t, p, second(5))
	f := p.owe(1, "listed", p.listings[keys].Since)
	clear(p.listings)
	wantResolved(t, p, second(5))
	p.copied(f)
	wantResolved(t, p, second(7))
}

func TestKeptFilesPastTheBoundStayOwedUntilEverythingIsListed(t *testing.T) {
	p := resume(saved{})
	p.take(passOf(9))
	var named []*owedFile
	for i := range maxKept + 2 {
		if f := p.owe(1, fmt.Sprint(i), second(5)); p.failed(f, "photos") {
			named = append(named, f)
		}
	}
	for _, f := range named {
		p.copied(f)
	}
	p = takenOver(t, p)
	wantResolved(t, p, second(5))
	if p.Kept != 2 || len(named) != maxKept {
		t.Fatalf("%d were named, and %d are left", len(named), p.Kept)
	}
	p.noteBreaks(breaks{Accepted: 1})
	wantResolved(t, p, second(5))
	if p.Kept != 0 || p.Checkpoint != nil {
		t.Fatalf("%d are kept, and the checkpoint is %v", p.Kept, p.Checkpoint)
	}
}

func TestABreakAtTheStandbyWithdrawsTheResolvedTime(t *testing.T) {
	p := resume(saved{})
	p.take(passOf(5))
	wantResolved(t, p, second(5))
	p.noteBreaks(breaks{Standby: 1})
	wantResolved(t, p, time.Time{})
}

func TestOnlyAPassSentAfterTheDemotionDrains(t *testing.T) {
	p, demoted := resume(saved{Sent: second(5)}), sight{hasTeams: true, demoted: 40}
	want := func(s sight, drained bool, when string) {
		t.Helper()
		p.sum(s)
		if (p.Drained == 40) != drained {
			t.Fatalf("%s: drained in term %d", when, p.Drained)
		}
	}
	want(demoted, false, "with a pass under way")
	p.take(passOf(5))
	want(demoted, false, "after that pass")
	p.Sent = second(6)
	files, _ := p.take(passOf(6, "last"))
	want(demoted, false, "with a file owed")
	p.copied(files[0])
	want(sight{demoted: 40}, false, "without the teams")
	want(demoted, true, "in the end")
}

func TestWorkersShareThePartitionsAndTakeOverFromASilentOne(t *testing.T) {
	var stored [partitions]summary
	seen := map[string]*leases{"a": {}, "b": {}, "c": {}}
	at := 0
	run := func(seconds int, workers ...string) (shares []int) {
		for range seconds {
			at, shares = at+1, nil
			for _, name := range workers {
				var running [partitions]bool
				held := 0
				for part := range stored {
					running[part] = stored[part].Worker == name
					if running[part] {
						stored[part].Saves++
						held++
					}
				}
				seen[name].see(stored, second(at))
				for _, part := range seen[name].toTake(name, running, second(at)) {
					stored[part].Worker = name
				}
				shares = append(shares, held)
			}
		}
		slices.Sort(shares)
		return shares
	}
	got := fmt.Sprint(run(2, "a"), run(8, "a", "b", "c"), run(1, "a", "b", "c"), run(9, "b", "c"))
	if want := "[8] [2 3 3] [2 3 3] [4 4]"; got != want {
		t.Fatalf("the shares were %s, want %s", got, want)
	}
}

func TestPagesAreComparedOnlyAsFarAsBothReach(t *testing.T) {
	page := func(next string, files ...string) *api.Resynced {
		p := &api.Resynced{Next: []byte(next)}
		for _, f := range files {
			p.Files = append(p.Files, api.FileChange{Key: f[:1], Source: f[1:2], VersionID: f[2:]})
		}
		return p
	}
	for _, c := range []struct {
		source, standby *api.Resynced
		want            string
	}{
		{page("", "a1", "b2", "c1"), page("", "a1", "b1", "d1"), "[b c d] "},
		{page("c", "a1", "b1"), page("", "a1", "c1", "d1"), "[b] c"},
		{page("", "a1", "d1"), page("c", "a1", "b1"), "[b] c"},
		{page("e", "a1", "d1"), page("b"), "[a] b"},
		{page("", "a1v"), page("", "a1v"), "[a] "},
	} {
		keys, next := differing(c.source, c.standby, true)
		if got := fmt.Sprintf("%v %s", keys, next); got != c.want {
			t.Errorf("%v against %v: got %q, want %q", c.source, c.standby, got, c.want)
		}
	}
}
