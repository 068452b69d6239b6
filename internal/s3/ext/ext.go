// Package ext is the server's side of what Baton adds to S3, so that gateways and the Go client can send a call to another
// server when one fails: reservations and dates for writes, tails for uploads, tickets for downloads, and routes.
// client/shared/extension has the names that both sides use.
package ext

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/sealed"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// Backend is what the extension needs of an object.Service, which states each method's contract.
type Backend interface {
	Config() *config.Config
	Reserve(c access.Caller, bucket, key string) (coord.Reservation, error)
	ReserveSwap(c access.Caller, bucket, key string, condition func(*record.Record) error) (coord.Reservation, error)
}

// Service reads and writes the extension's headers. It keeps no state: what a client must bring back is sealed under Keys.
type Service struct {
	Backend Backend
	Keys    sealed.Keys
	Now     func() time.Time
}

func about(x *transport.Exchange, scope string) sealed.About {
	return sealed.About{Bucket: x.Bucket, Key: x.Key, Scope: scope}
}
