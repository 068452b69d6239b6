package server

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/limit"
	"baton.example/baton/internal/server/meter"
	"baton.example/baton/internal/store/records"
)

const (
	limitNewsTimeout = time.Second
	// unstoredName is the value in which a server that stops leaves its next boot the counts that are in no record yet.
	unstoredName = "meters/unstored"
)

// startLimits sets the limits and the meters up.
func (s *Server) startLimits(r *running) error {
	r.limits = limit.New(limit.Options{
		Runtime: s.Runtime, Tasks: s.tasks, Self: r.peers.Self, Config: r.coord.Config,
		Failing: func(id config.ServerID) bool { return r.peers.Health(id, wire.Anything).Failing },
		Send: func(to config.ServerID, news *wire.Limit) {
			r.peers.Send(to, wire.Request{Limit: news}, limitNewsTimeout, func(*wire.Reply, error) {})
		},
	})
	r.mux.On(wire.KindLimit, func(req *wire.Request) *wire.Reply {
		r.limits.Hear(req.Limit)
		return &wire.Reply{}
	})
	r.meters = meter.New(meter.Options{Records: r.coord, Tasks: s.tasks, Refund: func(id record.BucketID, twice config.Limit) {
		r.limits.Charge(r.coord.Config().Bucket(id), limit.Calls, -twice.Calls)
		r.limits.Charge(r.coord.Config().Bucket(id), limit.Bytes, -twice.Bytes)
	}})
	r.meters.Register(&r.mux)
	values, err := s.Store.Values(unstoredName)
	if len(values) == 0 {
		return err
	}
	var unstored wire.Meter
	_, err = unstored.UnmarshalMsg(values[0].Data)
	r.meters.Keep(unstored.Keep) // it does no harm if an earlier boot has done so too
	return err
}

func (s *Server) saveMeters(r *running) error {
	unstored := wire.Meter{Keep: r.meters.Leave()}
	if unstored.Keep == nil {
		return nil
	}
	data, err := unstored.MarshalMsg(nil)
	if err != nil {
		return err
	}
	return s.Store.Submit(records.Batch{Values: []records.Value{{Name: unstoredName, Data: data}}}).Wait()
}

// Limits may be called once Boot has succeeded.
func (s *Server) Limits() *limit.Service { return s.running.Load().limits }

// Meters may be called once Boot has succeeded.
func (s *Server) Meters() *meter.Service { return s.running.Load().meters }
