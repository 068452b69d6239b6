package api

import (
	"maps"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const ms = time.Millisecond

type fleet map[config.ServerID]*wire.Timings

// calmFleet has six servers, of which each watches its two neighbours and the one opposite.
func calmFleet() fleet {
	f := fleet{}
	for i := range config.ServerID(6) {
		f[i+1] = &wire.Timings{Syncs: []wire.DiskSync{{Dir: "/a", First: true, Took: ms}, {Dir: "/b", Took: 15 * ms}}}
		for _, step := range []config.ServerID{1, 5, 3} {
			f[i+1].RoundTrips = append(f[i+1].RoundTrips, wire.RoundTrip{To: (i+step)%6 + 1, Took: ms})
		}
	}
	return f
}

func (f fleet) delay(by time.Duration, between func(a, b config.ServerID) bool) {
	for from, t := range f {
		for i, trip := range t.RoundTrips {
			if between(from, trip.To) || between(trip.To, from) {
				t.RoundTrips[i].Took += by
			}
		}
	}
}

func at(id config.ServerID) func(a, b config.ServerID) bool {
	return func(a, _ config.ServerID) bool { return a == id }
}

func TestWhichServersAreSlow(t *testing.T) {
	type causes = map[config.ServerID]SlowCause
	for name, c := range map[string]struct {
		fault func(fleet)
		want  causes
	}{
		"none, though further disks are slower than first ones": {func(fleet) {}, nil},
		"a slow link, over which all peers seem slow":           {func(f fleet) { f.delay(25*ms, at(2)) }, causes{2: SlowLink}},
		"a process that stalls, also in its syncs": {
			func(f fleet) { f.delay(50*ms, at(2)); f[2].Late, f[2].Syncs[0].Took = 40*ms, 80*ms }, causes{2: SlowCPU},
		},
		"two of a server's three watchers": {func(f fleet) { f.delay(25*ms, at(2)); f.delay(25*ms, at(4)) }, causes{2: SlowLink, 4: SlowLink}},
		"a first disk":                     {func(f fleet) { f[3].Syncs[0].Took = 14 * ms }, causes{3: SlowDisk}},
		"a further disk":                   {func(f fleet) { f[3].Syncs[1].Took = 100 * ms }, causes{3: SlowDisk}},
		"the link between two servers":     {func(f fleet) { f.delay(time.Second, func(a, b config.ServerID) bool { return a == 1 && b == 2 }) }, nil},
		"a distant zone":                   {func(f fleet) { f.delay(40*ms, func(a, b config.ServerID) bool { return a <= 2 && b > 2 }) }, nil},
		"an overload of all":               {func(f fleet) { f.delay(30*ms, func(_, _ config.ServerID) bool { return true }); f.delay(30*ms, at(1)) }, nil},
		"a server of an older release":     {func(f fleet) { f.delay(25*ms, at(2)); f[2] = nil }, causes{2: SlowUnknown}},
		"one word against another":         {func(f fleet) { f.delay(25*ms, at(1)); f[3], f[5] = nil, nil }, causes{1: SlowLink}},
		"a server that is down":            {func(f fleet) { f.delay(time.Second, at(2)); delete(f, 2) }, nil},
	} {
		f, got := calmFleet(), causes{}
		c.fault(f)
		for id, pace := range JudgePaces(f) {
			if pace.Slow {
				got[id] = pace.Cause
			}
		}
		if !maps.Equal(got, c.want) {
			t.Errorf("%s: the slow servers are %v, and not %v", name, got, c.want)
		}
	}
}

func TestTheSlowDiskIsNamedThoughAHealthyOneIsSlower(t *testing.T) {
	f := calmFleet()
	f[3].Syncs[0].Took = 14 * ms
	if why := JudgePaces(f)[3].Why(); why != "the disk of /a takes 14ms for a sync" {
		t.Error(why)
	}
}
