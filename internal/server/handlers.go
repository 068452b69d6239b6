package server

import (
	"errors"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
)

const locateTimeout = 5 * time.Second

// notBooted is the problem with which a server answers until it has booted.
const notBooted = "the server is starting"

// Handle answers a message from another process, or from this server to itself.
func (s *Server) Handle(req *wire.Request) *wire.Reply {
	if req.Witness != nil {
		return s.testify(req, s.dispatch(req))
	}
	return s.dispatch(req)
}

func (s *Server) dispatch(req *wire.Request) *wire.Reply {
	if req.Watch != nil && s.loadErr == nil {
		return s.follower.receipts.Answer(req, s.follower.answer)
	}
	r := s.running.Load()
	if r == nil && req.HasPieces != nil {
		return s.hasPiecesAtStart(req.HasPieces)
	}
	if in := s.interim.Load(); in != nil {
		if reply := in.handle(req); reply != nil {
			return reply
		}
	}
	if r == nil {
		return &wire.Reply{Status: wire.NotReady, Problem: notBooted}
	}
	if req.To != 0 && req.To != r.peers.Self {
		return wire.Fail(errors.New("another server now has this address"))
	}
	if req.Activity != nil && s.Activity != nil {
		return s.Activity.Answer(*req.Activity, r.peers.Totals)
	}
	r.peers.Observe(req.From)
	reply := s.unlessDeposed(func() *wire.Reply {
		return unlessOlder(r.peers, req.From, func() *wire.Reply { return r.mux.Handle(req) })
	})
	if reply.Status == wire.Overloaded && req.Left == 0 {
		reply.Status = wire.NotReady // format 6 would take any other status for a useful answer
	}
	reply.From = r.peers.Sender()
	return reply
}

// ReadPiece answers a gateway that has shown a pass, by the handler that a peer would reach.
func (s *Server) ReadPiece(bucket record.BucketID, get *wire.GetCopy) *wire.Reply {
	return s.Handle(&wire.Request{GetCopy: get, For: bucket, Left: peers.FetchTimeout})
}

// Examine is as in a blob.Client. It may be called once Boot has succeeded.
func (s *Server) Examine(b record.Blob, suspects record.PieceKinds) {
	s.running.Load().blobs.Examine(b, suspects)
}

// register has each part add the handlers of its requests.
func (r *running) register() {
	m := &r.mux
	r.peers.Register(m)
	r.owner.Register(m)
	r.handover.Register(m)
	r.holder.Register(m)
	r.blobs.Front(m)
	r.pushes.Register(m)
	r.old.Register(m)
	r.reclaim.Register(m)
	r.objects.Quotas.Register(m)
	r.audit.Register(m)
	m.On(wire.KindLocate, func(req *wire.Request) *wire.Reply { return r.locate(req.Locate) })
}

// resolve confirms a key's winner. A row of a standby's copy may be named by its source's id.
func (r *running) resolve(k record.Key) *wire.Reply {
	winner, err := r.coord.Confirmed(k, locateTimeout)
	if err == nil && record.IsRow(k.Name) && winner.Ballot.IsZero() {
		if k, err = r.objects.RowShownAs(k); err == nil {
			winner, err = r.coord.Confirmed(k, locateTimeout)
		}
	}
	if err != nil {
		return wire.Fail(err)
	}
	return &wire.Reply{Entries: []record.Entry{{Key: k, Record: winner}}}
}

// locate answers from several parts.
func (r *running) locate(l *wire.Locate) *wire.Reply {
	switch {
	case l.Resolve:
		return r.resolve(l.Key)
	case l.Replaced:
		return r.audit.Replaced(l.Key)
	}
	reply := r.owner.Locate(l)
	if reply.Locate != nil {
		reply.Locate.HasBlobs = r.old.Has(l.Key, l.Blobs)
	}
	return reply
}
