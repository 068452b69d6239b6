package sim

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// On these disks a round takes over half a second, so the key's ceiling is under 250 saves a second.
func TestMostRoundsAreFullAtTwiceAKeysCeiling(t *testing.T) {
	const sync, gap, settling, span = 200 * ms, 2 * ms, 4 * time.Second, 5 * time.Second
	h := newHotKey(t, time.Hour, 0)
	h.syncEverywhereIn(sync)
	from, acknowledged, invited := h.Elapsed()+settling, 1, map[record.Ballot]int{}
	h.net.Meddle = func(p *world.Packet) {
		if c := p.Request.Commit; c != nil && c.Key.Name == "k" && h.Elapsed() >= from && h.Elapsed() < from+span {
			invited[c.Record.Ballot] = len(c.Record.History.Invited)
		}
	}
	for ; h.Elapsed() < from+span; h.Run(gap) {
		h.under++
		h.outside.Go(func() {
			switch err := h.attempt(coord.Patience, savesOfACrowd()["reserved"]); {
			case err == nil:
				acknowledged++
			case !errors.Is(err, coord.ErrKeyBusy) || errors.Is(err, coord.ErrIndeterminate):
				t.Errorf("stuck: a save ends with %v", err)
			}
			h.under--
		})
	}
	h.awaitOrFail(t, "the last save", func() bool { return h.under == 0 })
	if versions := h.countVersions(t); versions != acknowledged {
		t.Errorf("%d saves have made %d versions", acknowledged, versions)
	}
	if rounds := slices.Sorted(maps.Values(invited)); len(rounds) < 4 || rounds[len(rounds)/2] < record.MostInvited {
		t.Errorf("stuck: the rounds have taken only %v saves", rounds)
	}
}

// All these saves come before the first round has ended. The manual promises a place to 1,024 of them.
func TestALineOfSavesIsBoundedEvenInABurst(t *testing.T) {
	const promised, most, burst = 1024, 1040, 1280
	for _, kind := range []string{"plain", "reserved"} {
		h := newHotKey(t, time.Hour, 0)
		h.syncEverywhereIn(200 * ms)
		for range burst {
			h.under++
			h.outside.Go(func() {
				_ = h.attempt(coord.Patience, savesOfACrowd()[kind]) // it counts its failures
				h.under--
			})
			h.Run(ms / 10)
		}
		h.awaitOrFail(t, "the last save", func() bool { return h.under == 0 })
		taken := burst - h.attempts[coord.ErrKeyBusy.Error()]
		if versions := h.countVersions(t) - 1; len(h.attempts) != 1 || taken < promised || taken > most || versions != taken {
			t.Errorf("stuck: %d %s saves have made %d versions, and failed with %v", burst, kind, versions, h.attempts)
		}
	}
}

// roundsOfACrowd begins some saves 10 ms apart on slow disks. It returns how many heads the key has had meanwhile.
// Each save that succeeds must be one version, and only the refusal may end another.
func roundsOfACrowd(t *testing.T, saves int, refusal error, save func(h *hotKey, c *session, i int) error) int {
	h := newHotKey(t, time.Hour, 0)
	h.syncEverywhereIn(200 * ms)
	h.saveWithoutPause(t, time.Second, writeK(object.Write{}))
	versions, heads := h.countVersions(t), map[record.Ballot]bool{}
	h.net.Meddle = func(p *world.Packet) {
		if c := p.Request.Commit; c != nil && c.Key.Name == "k" {
			heads[c.Record.Ballot] = true
		}
	}
	for i := range saves {
		h.under++
		h.outside.Go(func() {
			if err := h.attempt(coord.Patience, func(c *session, _ func() bool) error { return save(h, c, i) }); err == nil {
				versions++
			} else if !errors.Is(err, refusal) {
				t.Errorf("a save ends with %v", err)
			}
			h.under--
		})
		h.Run(10 * ms)
	}
	h.awaitOrFail(t, "the last save", func() bool { return h.under == 0 })
	rounds := len(heads)
	h.Run(aWhile)
	if got := h.countVersions(t); got != versions {
		t.Errorf("%d saves have made %d versions", versions, got)
	}
	t.Logf("%d rounds; %v", rounds, h.attempts)
	return rounds
}

func TestSecondAttemptsCutNoLine(t *testing.T) {
	const saves = 100
	rounds := roundsOfACrowd(t, saves, coord.ErrNoAttempt, func(h *hotKey, c *session, _ int) error {
		r, err := c.Reserve("b", "k")
		if err != nil {
			return err
		}
		save := writeK(object.Write{Reserved: &r})
		h.outside.Go(func() { _ = h.attempt(coord.Patience, func(c *session, _ func() bool) error { return save(c) }) })
		return save(c)
	})
	if rounds > saves/3 {
		t.Errorf("stuck: %d saves take %d rounds", saves, rounds)
	}
}

func TestLateSavesCutNoLine(t *testing.T) {
	const saves = 100
	rounds := roundsOfACrowd(t, saves, coord.ErrLate, func(_ *hotKey, c *session, i int) error {
		if i%2 == 1 {
			env.Sleep(c.Records.Runtime, coord.Prompt)
		}
		return writeK(object.Write{})(c)
	})
	if rounds > saves/3 {
		t.Errorf("stuck: %d saves take %d rounds", saves, rounds)
	}
}

func (h *hotKey) countVersions(t *testing.T) (versions int) {
	h.do(t, h.nodes[0], func(c *session) error {
		page, err := c.ListVersions(access.Caller{}, "b", object.VersionSelection{Selection: coord.Selection{Limit: 1 << 14}})
		versions = len(page.Versions)
		return err
	})
	return versions
}
