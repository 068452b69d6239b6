package api

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestTopMergesAThousandServers(t *testing.T) {
	const count, slow, down, late, far = 1020, 7, 9, 11, 500
	servers, answers := make([]Server, count), make([]*wire.ActivityReply, count)
	for i := range servers {
		id := config.ServerID(i + 1)
		servers[i] = Server{ID: id, Name: fmt.Sprint("s", id), Health: Up}
		a := &wire.ActivityReply{Span: 10 * time.Second, Timings: &wire.Timings{}, Buckets: []wire.Load{{Bucket: "spread", Calls: 10, Bytes: 100}}}
		for _, step := range []int{1, count - 1, count / 2} {
			to, took := config.ServerID((i+step)%count+1), ms
			if id == slow || to == slow {
				took = 30 * ms
			}
			a.Timings.RoundTrips = append(a.Timings.RoundTrips, wire.RoundTrip{To: to, Took: took})
			if id == far && step == 1 {
				took = 90 * ms
			}
			a.Peers = append(a.Peers, wire.PeerCalls{To: to, Errand: uint8(wire.WritingBytes), Calls: 10, Took: 10 * 2 * took})
		}
		answers[i] = a
	}
	servers[down-1].Health, answers[down-1] = Down, nil
	answers[late-1].Span, answers[late-1].Buckets[0] = 5*time.Second, wire.Load{Bucket: "spread", Calls: 5, Bytes: 50}
	answers[0].Buckets = append(answers[0].Buckets, wire.Load{Bucket: "local", Calls: 5000, Refused: 20})

	top := MergeTop(servers, answers, 10*time.Second, 5)
	want := []TopLoad{{Bucket: "spread", Rates: Rates{Calls: 1019, Bytes: 10190}}, {Bucket: "local", Rates: Rates{Calls: 500, Refused: 2}}}
	if !slices.Equal(top.Buckets, want) || !slices.Equal(top.Missing, []string{"s9"}) {
		t.Errorf("the buckets are %+v, without %v", top.Buckets, top.Missing)
	}
	if first, second := top.Servers[0], top.Servers[1]; first.Name != "s7" || !first.Slow || first.PeersWait != 60 || second.Slow || second.PeersWait != 2 {
		t.Errorf("the slowest servers are %+v and %+v", first, second)
	}
	if !slices.Equal(top.Links, []TopLink{{"s500", "s501", "writing bytes", 180, 2}}) {
		t.Errorf("the slow links are %+v", top.Links)
	}
}
