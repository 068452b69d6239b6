package admin

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// holdings is a cluster with one file. Server i+1 holds held[i], or does not answer if that is nil.
type holdings struct {
	winner record.Record
	parts  map[string]record.Record
	held   []*disk
}

type disk struct {
	ballot   record.Ballot // of every record
	blobs    []record.BlobID
	oldBlobs bool
}

func (h holdings) Send(_ string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	switch {
	case req.Admin != nil && req.Admin.Command == api.CommandRoutes:
		payload, err := json.Marshal(api.RoutesPage{Routes: []api.Route{{BucketID: 7}}})
		done(&wire.Reply{Attachment: payload}, err)
	case req.Admin != nil:
		var s api.Status
		for i := range h.held {
			s.Servers = append(s.Servers, api.Server{ID: config.ServerID(i + 1), Name: fmt.Sprint("s", i+1), Health: api.Up})
		}
		payload, err := json.Marshal(s)
		done(&wire.Reply{Attachment: payload}, err)
	case h.held[req.To-1] == nil:
		done(nil, wire.ErrTimeout)
	case req.HasPieces != nil:
		reply := &wire.Reply{}
		for _, id := range req.HasPieces.Blobs {
			reply.Has = append(reply.Has, slices.Contains(h.held[req.To-1].blobs, id))
		}
		done(reply, nil)
	case req.Locate.Resolve && req.Locate.Key.Name == "k":
		done(&wire.Reply{Entries: []record.Entry{{Key: req.Locate.Key, Record: h.winner}}}, nil)
	case req.Locate.Resolve:
		done(&wire.Reply{Entries: []record.Entry{{Key: req.Locate.Key, Record: h.parts[req.Locate.Key.Name]}}}, nil)
	default:
		d := h.held[req.To-1]
		done(&wire.Reply{Locate: &wire.LocateReply{Ballot: d.ballot, HasBlobs: d.oldBlobs}}, nil)
	}
}

func TestLocate(t *testing.T) {
	older, winner := record.Ballot{Counter: 1}, record.Ballot{Counter: 2}
	a, b := record.Blob{ID: record.NewBlobID(1, 1, 1), Size: 10}, record.Blob{ID: record.NewBlobID(2, 1, 2), Size: 5}
	held := []*disk{nil, {winner, []record.BlobID{a.ID}, true}, {winner, nil, false}, {older, []record.BlobID{a.ID, b.ID}, true}}
	manifest := &record.Manifest{Parts: []record.Part{{Number: 1}, {Number: 2}}}
	parts := map[string]record.Record{
		record.Upload{File: "k"}.PartName(manifest.Parts[0]): {Ballot: winner, Live: true, Blobs: []record.Blob{a}},
		record.Upload{File: "k"}.PartName(manifest.Parts[1]): {Ballot: winner, Live: true, Size: 3},
	}
	locate := func(r record.Record) (*Location, error) {
		return NewClient(env.Real(0), holdings{r, parts, held}, []string{"c1"}).Locate("b", "k")
	}
	for want, r := range map[string]record.Record{
		"[s2 s4] at least 1: 0+10 [s2 s4] 10+5 [s4]":       {Ballot: winner, Live: true, Blobs: []record.Blob{a, b}},
		"[s2 s3 s4] at least 2: 0+10 [s2 s4] 10+3 [s2 s3]": {Ballot: winner, Live: true, Manifest: manifest},
		"[s2 s4] at least 2: 0+7 [s2 s4]":                  {Ballot: winner, Live: true, Size: 7, OldBlobs: []record.Blob{{}}},
		"[s2 s3] at least 2: 0+7 [s2 s3]":                  {Ballot: winner, Live: true, Size: 7},
		"[] at least 0:":                                   {Ballot: winner},
	} {
		l, err := locate(r)
		if err != nil {
			t.Fatal(err)
		}
		got := fmt.Sprintf("%v at least %d:", l.Bytes, l.Copies)
		for _, b := range l.Blobs {
			got += fmt.Sprintf(" %d+%d %v", b.Offset, b.Size, b.Copies)
		}
		if got != want || fmt.Sprint(l.Record, l.Unreachable) != "[s2 s3] [s1]" || l.Deleted == r.Live {
			t.Errorf("got %+v, want %s", l, want)
		}
	}
	clear(parts)
	if _, err := locate(record.Record{Ballot: winner, Live: true, Manifest: manifest}); err == nil || !strings.Contains(err.Error(), "part 1 is gone") {
		t.Errorf("a missing part gave %v", err)
	}
	if _, err := locate(record.Record{}); err == nil || !strings.Contains(err.Error(), `no key "k"`) {
		t.Errorf("an absent key gave %v", err)
	}
}

func TestLocatePassesOverServersThatHaveJustDied(t *testing.T) {
	winner := record.Record{Ballot: record.Ballot{Counter: 1}, Live: true}
	held := append(make([]*disk, maxRefusals), &disk{ballot: winner.Ballot})
	l, err := NewClient(env.Real(0), holdings{winner, nil, held}, []string{"c1"}).Locate("b", "k")
	if err != nil || len(l.Record) != 1 || len(l.Unreachable) != maxRefusals {
		t.Fatalf("got %+v, %v", l, err)
	}
}

func TestEarlyCopiesOfARecordAreNotSpare(t *testing.T) {
	l := Location{Record: []string{"s1", "s2", "s3", "s4", "s5", "s6"}, BytesSpare: 3}
	l.countSpare()
	if l.Spare != 2 {
		t.Errorf("got %d", l.Spare)
	}
}
