package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// usualMessages has the requests that a server sends for a call in a calm cluster, those to itself included.
// A bar parts one round trip from the next. The server owns no route. Each message here is paid for at every call.
const usualMessages = `
PUT of 4 KiB               2 Query | 3 Commit
GET of 4 KiB               2 Query
conditional PUT of 4 KiB   2 Query | 3 Commit
PUT of 300 KB              3 PutCopy, 2 Query | 3 Commit
GET of 300 KB              2 Query | 1 GetCopy
conditional PUT of 300 KB  3 PutCopy, 2 Query | 3 Commit
HEAD                       2 Query
DELETE                     2 Query | 3 Commit
`

func TestTheMessagesOfEachCall(t *testing.T) {
	got := "\n"
	eachUsualCall(t, func(s *sim, from *node, name string, call func(*session) error) {
		got += fmt.Sprintf("%-26s %s\n", name, s.messagesOf(t, from, call))
	})
	if got != usualMessages {
		t.Errorf("the messages are now:%s\nThey were:%s", got, usualMessages)
	}
}

// backgroundMessages has the most requests that a server sends each second, beside those of its calls, while twelve
// servers replace 50 files a second between them, and read as many. Other kinds must be rarer than one in 2 s.
var backgroundMessages = map[wire.Kind]float64{
	wire.KindArrived: 16, wire.KindDrop: 4.5, wire.KindInspect: 3.2, wire.KindScan: 11, wire.KindPing: 24,
}

func TestTheMessagesOfEachCallInTheBackground(t *testing.T) {
	const servers, buckets, every, span = 12, 24, 20 * ms, 20 * time.Second
	settings := config.DefaultSettings()
	settings.Grace = 2 * time.Second
	s := scriptedWith(t, servers, settings)
	for i := range buckets {
		s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket(fmt.Sprint("b", i)) })
	}
	for _, n := range s.nodes {
		n.process.Go(func() { n.coord.Records.Peers.CheckUp(slog.New(slog.DiscardHandler), n.process.Dead) })
	}
	load := func(span time.Duration) {
		for range span / every {
			bucket := fmt.Sprint("b", s.IntN(buckets))
			for _, call := range []func(*session) error{putOf(bucket, "k", smallestBlob), getOf(bucket, "k")} {
				n := world.Pick(s.World, s.nodes...)
				n.coord.Records.Peers.Aside() // as the front end does
				s.on(n, func(c *session) { _ = call(c) })
			}
			s.Run(every)
		}
	}
	load(span / 4)
	rates := map[wire.Kind]float64{}
	ofCalls := []wire.Kind{wire.KindQuery, wire.KindCommit, wire.KindPutCopy, wire.KindGetCopy}
	s.net.Meddle = func(p *world.Packet) {
		if kind := p.Request.Kind(); p.Reply == nil && s.nodeNamed(p.From) != nil && s.nodeNamed(p.To) != nil && !slices.Contains(ofCalls, kind) {
			rates[kind] += 1 / span.Seconds() / servers
		}
	}
	load(span)
	for _, kind := range slices.Sorted(maps.Keys(rates)) {
		t.Logf("%-8v %.2f", kind, rates[kind])
		if most := max(backgroundMessages[kind], 0.5); rates[kind] > most {
			t.Errorf("a server sends %.2f of %v a second, which is over %v", rates[kind], kind, most)
		}
	}
}

// eachUsualCall has measure make each call in turn, in a calm cluster.
func eachUsualCall(t *testing.T, measure func(s *sim, from *node, name string, call func(*session) error)) {
	const small, large = 4 << 10, 300_000
	s := scripted(t, 6, time.Hour, filesBucket)
	for _, n := range s.nodes {
		for _, d := range n.disks() {
			d.SetSyncTime(0)
		}
	}
	from := s.nonOwners()[0]
	s.do(t, from, putOf(filesBucket, "other", large))
	for _, c := range []struct {
		name string
		call func(*session) error
	}{
		{"PUT of 4 KiB", putOf(filesBucket, "k", small)},
		{"GET of 4 KiB", downloadK},
		{"conditional PUT of 4 KiB", createFile(small)},
		{"PUT of 300 KB", putOf(filesBucket, "k", large)},
		{"GET of 300 KB", downloadK},
		{"conditional PUT of 300 KB", createFile(large)},
		{"HEAD", getOf(filesBucket, "k")},
		{"DELETE", putOf(filesBucket, "k", -1)},
	} {
		s.Run(5 * time.Second)
		measure(s, from, c.name, c.call)
	}
}

func downloadK(c *session) error {
	file, err := s3test.Read(c, filesBucket, "k", s3test.Whole)
	if err == nil {
		_, err = file.Body.SendTo(blob.Into(new(bytes.Buffer)))
	}
	return err
}

func createFile(size int) func(*session) error {
	return func(c *session) error {
		_, err := c.Write(object.Write{
			Bucket: filesBucket, Key: fmt.Sprint(size), Body: blob.From(bytes.NewReader(make([]byte, size))),
			Size: int64(size), If: ifAbsent, Expects: coord.Expectation{Absent: true},
		})
		return err
	}
}

// messagesOf gives every packet the same delay, so that the time of a request tells which round trip it is in.
func (s *sim) messagesOf(t *testing.T, n *node, call func(*session) error) string {
	const oneWay = time.Microsecond
	var trips []map[string]int
	began := s.Elapsed()
	note := func(req *wire.Request) {
		trip := int((s.Elapsed() - began) / (2 * oneWay))
		for len(trips) <= trip {
			trips = append(trips, map[string]int{})
		}
		trips[trip][req.Kind().String()]++
	}
	s.net.Meddle = func(p *world.Packet) {
		p.Delay = oneWay
		if p.From == n.name && p.Reply == nil {
			note(p.Request)
		}
	}
	peers := n.coord.Records.Peers
	local := peers.Local
	peers.Local = func(req *wire.Request) *wire.Reply {
		note(req)
		env.Sleep(n.process, 2*oneWay)
		return local(req)
	}
	s.do(t, n, call)
	s.Run(2 * oneWay) // for what the call sends and does not wait for
	s.net.Meddle, peers.Local = nil, local

	var text []string
	for _, counts := range trips {
		var kinds []string
		for _, kind := range slices.Sorted(maps.Keys(counts)) {
			kinds = append(kinds, fmt.Sprint(counts[kind], " ", kind))
		}
		text = append(text, strings.Join(kinds, ", "))
	}
	return strings.Join(text, " | ")
}
