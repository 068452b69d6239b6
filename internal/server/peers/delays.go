package peers

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/wire"
)

const (
	// longCall is the least delay that is worth naming.
	longCall    = 100 * time.Millisecond
	namedDelays = 4
)

// errand sorts the calls that clients wait for. They are kept apart because a server whose disk hangs still answers some.
type errand int

const (
	background errand = iota
	readingRecords
	writingRecords
	readingBytes
	writingBytes
	errands
)

func (e errand) String() string {
	return [...]string{"background work", "reading records", "writing records", "reading bytes", "writing bytes"}[e]
}

func errandOf(req *wire.Request) errand {
	switch {
	case req.Query != nil, req.List != nil:
		return readingRecords
	case req.Commit != nil:
		return writingRecords
	case req.GetCopy != nil:
		return readingBytes
	case req.PutCopy != nil:
		return writingBytes
	}
	return background
}

// delay is how long one server has lately kept one kind of call waiting.
type delay struct {
	waiting     int
	heard       time.Duration // when such a call last ended, or was first sent since
	took, ended time.Duration // of the last long call
}

func (d *delay) begin(now time.Duration) {
	d.waiting++
	if d.waiting == 1 {
		d.heard = now
	}
}

func (d *delay) end(began, now time.Duration) {
	d.waiting--
	d.heard = now
	if now-began >= longCall {
		d.took, d.ended = now-began, now
	}
}

// Delays names the servers that this one has waited for within the last span, the slowest first. It is for the log of a slow
// request. Calls are not traced to requests, so it may also name a server that held up only others.
func (p *Peers) Delays(span time.Duration) string {
	type found struct {
		took  time.Duration
		words string
	}
	var all []found
	now, cfg := p.Runtime.Elapsed(), p.Newest.Current()
	p.mu.Lock()
	for id, k := range p.known {
		for e := background + 1; e < errands; e++ {
			d, took := &k.delays[e], time.Duration(0)
			if d.ended >= now-span {
				took = d.took
			}
			if d.waiting > 0 {
				took = max(took, now-d.heard)
			}
			if server := cfg.Server(id); server != nil && took >= longCall {
				all = append(all, found{took, fmt.Sprintf("%s %v %v", server.Name, took.Round(time.Millisecond), e)})
			}
		}
	}
	p.mu.Unlock()
	slices.SortFunc(all, func(a, b found) int { return cmp.Or(cmp.Compare(b.took, a.took), cmp.Compare(a.words, b.words)) })
	var words []string
	for _, f := range all[:min(len(all), namedDelays)] {
		words = append(words, f.words)
	}
	return strings.Join(words, ", ")
}
