package gateway

import (
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// Wasted pushes feed an overload. So no more than one upload in wasteCost may waste its own, after a burst of mostWasted.
const wasteCost, mostWasted = 10, 20

// stalledGrace is more than the grace that full links cause. Beyond it the gateway's own link stalls, and has no room for pushes.
const stalledGrace = time.Second

// bodyKey finds the *body of a client's request in its context.
type bodyKey struct{}

// upload is RoundTrip for a request that keeps a connection to itself. It pushes the blobs of an upload whose server has
// suggested that, if the gateway keeps its body (rule G4).
//
// No client can turn the others' pushes down: an upload that is refused, or cannot be pushed, counts as no waste.
func (s *Shared) upload(r *http.Request) (*http.Response, error) {
	p := s.newPusher(r)
	if p == nil {
		return s.own.RoundTrip(r)
	}
	pushed := r.WithContext(r.Context())
	pushed.Header, pushed.Body = r.Header.Clone(), p // other attempts share the header
	pushed.Header.Add(extension.ViaHeader, p.name.String())
	response, err := s.own.RoundTrip(pushed)
	s.pushed.Add(1)
	if err == nil && response.Header.Get(extension.PushHeader) == extension.PushesWasted && !p.shredded.Load() {
		s.wasted.Add(1)
		s.pushTrust.Failed()
	}
	return response, err
}

// pusher is the body of an attempt. It pushes each blob as the last of its bytes go to the server, and the last blob
// once the client has sent all that follows it. So a slow server or client fills no holder's pool.
type pusher struct {
	io.ReadCloser
	shared  *Shared
	kept    *body
	content content
	name    wire.PushName
	holders []lead
	cluster string
	// blobs counts those that have been pushed, and left the bytes of all the others.
	blobs int
	left  int64
	// shredded says that the body's chunks were too small to be pushed.
	shredded atomic.Bool
}

// newPusher returns nil if nothing is to be pushed.
func (s *Shared) newPusher(r *http.Request) *pusher {
	suggested, cluster := wire.ParseSuggestion(client.SuggestionFor(r)), r.Header.Get(extension.ClusterHeader)
	kept, _ := r.Context().Value(bodyKey{}).(*body)
	if suggested == nil || cluster == "" || kept == nil || !kept.isKept() {
		return nil
	}
	p := &pusher{ReadCloser: r.Body, shared: s, kept: kept, name: suggested.Name, cluster: cluster, left: suggested.Size}
	_, p.content.chunked = extension.ContentBytes(r)
	for _, endpoint := range suggested.Endpoints {
		to, err := url.Parse(endpoint)
		if err != nil || to.Scheme != r.URL.Scheme { // no server may take a gateway off TLS
			return nil
		}
		p.holders = append(p.holders, lead{to.Scheme, to.Host, true})
	}
	ready := slices.DeleteFunc(slices.Clone(p.holders), func(holder lead) bool {
		c, _ := s.pick(holder, cluster) // which dials for later uploads
		return c == nil || !c.TakesPushes()
	})
	if len(ready) < len(p.holders) || !s.mayPush() {
		return nil
	}
	return p
}

func (s *Shared) mayPush() bool { return s.own.Grace() <= stalledGrace && s.pushTrust.Allows() }

func (p *pusher) Read(b []byte) (int, error) {
	n, err := p.ReadCloser.Read(b)
	p.content.scan(b[:n])
	for p.left > 0 {
		size := min(p.left, record.MaxBlobSize)
		if p.content.found < size || size == p.left && p.kept.ending() == nil {
			break
		}
		p.push(p.content.take(size))
		p.blobs, p.left = p.blobs+1, p.left-size
	}
	return n, err
}

// push sends no bytes if it has none to give, which spares the server its wait.
func (p *pusher) push(blob []span) {
	p.shredded.Store(blob == nil)
	data := p.kept.lend(blob)
	defer data.Release()
	for _, holder := range p.holders {
		if c, _ := p.shared.pick(holder, p.cluster); c != nil {
			c.Push(p.name.OfBlob(p.blobs), data)
		}
	}
}
