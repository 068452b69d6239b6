package upload

import (
	"errors"

	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

// ErrNoSuchUpload means that the upload was never created, or has been completed, aborted or has expired.
var ErrNoSuchUpload = errors.New("no such upload")

// Service runs users' requests on uploads. Its methods block, and are safe for concurrent use.
type Service struct {
	files   *object.Service
	rt      env.Runtime
	peers   *peers.Peers
	expiry  expiryWatch
	tidying tidyQueue
}

// New returns a Service.
func New(files *object.Service) *Service {
	return &Service{files: files, rt: files.Records.Runtime, peers: files.Records.Peers}
}
