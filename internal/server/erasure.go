package server

import (
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/reclaim"
	"baton.example/baton/internal/store/pieces"
)

// Erasure tells a store how soon to erase what it drops. The stores open before the server, which has the setting.
type Erasure struct{ server atomic.Pointer[Server] }

// Follow takes the setting from a server's config from now on.
func (e *Erasure) Follow(s *Server) { e.server.Store(s) }

// Within returns a store's share of erase-within. Until there is a config, that is the default's. It does not block.
func (e *Erasure) Within() time.Duration {
	s := e.server.Load()
	if s == nil || s.loadErr != nil {
		return config.Settings{}.StoreDeadline()
	}
	return s.follower.feed.Current().Settings.StoreDeadline()
}

// eraseIsLate reports whether any step of erasing lags on this server.
func (s *Server) eraseIsLate(r *running) bool {
	piecesLate := slices.ContainsFunc(s.Pieces.Disks(), func(d pieces.DiskStatus) bool { return d.EraseLate })
	return r.reclaim.Late() || s.Store.EraseIsLate() || piecesLate || s.KeepsExpiredStore.Load()
}

// Reclaiming may be called once Boot has succeeded.
func (s *Server) Reclaiming() reclaim.Stats { return s.running.Load().reclaim.Stats() }
