package admin

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// holdings is a cluster with one key. Server i+1 holds held[i], or does not answer if that is nil.
type holdings struct {
	winner record.Record
	held   []*wire.LocateReply
}

func (h holdings) Send(_ string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	switch {
	case req.Admin != nil && req.Admin.Command == CommandRoutes:
		payload, err := json.Marshal(RoutesPage{Routes: []Route{{BucketID: 7}}})
		done(&wire.Reply{Payload: payload}, err)
	case req.Admin != nil:
		var s Status
		for i := range h.held {
			s.Servers = append(s.Servers, Server{ID: config.ServerID(i + 1), Name: fmt.Sprint("s", i+1), Health: Up})
		}
		payload, err := json.Marshal(s)
		done(&wire.Reply{Payload: payload}, err)
	case h.held[req.To-1] == nil:
		done(nil, wire.ErrTimeout)
	case req.Locate.Resolve:
		done(&wire.Reply{Entries: []record.Entry{{Record: h.winner}}}, nil)
	default:
		done(&wire.Reply{Locate: h.held[req.To-1]}, nil)
	}
}

func TestLocate(t *testing.T) {
	older, winner := record.Version{Counter: 1}, record.Version{Counter: 2}
	held := []*wire.LocateReply{nil, {Version: winner, HasBlobs: true}, {Version: winner}, {Version: older, HasBlobs: true}}
	locate := func(r record.Record) (*Location, error) {
		return NewClient(env.Real(0), holdings{r, held}, []string{"c1"}).Locate("b", "k")
	}
	for want, r := range map[string]record.Record{
		"record [s2 s3] bytes [s2 s4] unreachable [s1]": {Version: winner, Live: true, Blobs: []record.Blob{{}}},
		"record [s2 s3] bytes [s2 s3] unreachable [s1]": {Version: winner, Live: true},
		"record [s2 s3] bytes [] unreachable [s1]":      {Version: winner},
	} {
		l, err := locate(r)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint("record ", l.Record, " bytes ", l.Bytes, " unreachable ", l.Unreachable); got != want || l.Deleted == r.Live {
			t.Errorf("got %+v, want %s", l, want)
		}
	}
	if _, err := locate(record.Record{}); err == nil || !strings.Contains(err.Error(), `no key "k"`) {
		t.Errorf("an absent key gave %v", err)
	}
}

func TestLocatePassesOverServersThatHaveJustDied(t *testing.T) {
	winner := record.Record{Version: record.Version{Counter: 1}, Live: true}
	held := append(make([]*wire.LocateReply, maxRefusals), &wire.LocateReply{Version: winner.Version})
	l, err := NewClient(env.Real(0), holdings{winner, held}, []string{"c1"}).Locate("b", "k")
	if err != nil || len(l.Record) != 1 || len(l.Unreachable) != maxRefusals {
		t.Fatalf("got %+v, %v", l, err)
	}
}
