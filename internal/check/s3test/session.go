package s3test

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// Session is one caller's way to a server's files and uploads. Each method is the service's, for that caller.
type Session struct {
	*object.Service
	Multipart *upload.Service
	caller    access.Caller
}

// For returns the session of another caller than the root.
func (s *Session) For(c access.Caller) *Session { return &Session{s.Service, s.Multipart, c} }

// Outlasting returns the same session for writes that have outlasted their reservations.
func (s *Session) Outlasting() *Session {
	c := s.caller
	c.Outlasted = func() bool { return true }
	return s.For(c)
}

// InDoubt returns the same session for attempts that follow one whose outcome is unknown.
func (s *Session) InDoubt() *Session {
	c := s.caller
	c.InDoubt = true
	return s.For(c)
}

// As is For a caller of which only the key is known.
func (s *Session) As(key *config.Key) *Session { return s.For(access.Caller{Key: key}) }

// HeadBucket is as in package object.
func (s *Session) HeadBucket(name string) error {
	return s.Service.HeadBucket(s.caller, name)
}

// CreateBucket is as in package object.
func (s *Session) CreateBucket(name string) error {
	return s.Service.CreateBucket(s.caller, name)
}

// SetCORS is as in package object.
func (s *Session) SetCORS(bucket string, rules []config.CORSRule) error {
	return s.Service.SetCORS(s.caller, bucket, rules)
}

// DeleteBucket is as in package object.
func (s *Session) DeleteBucket(name string) error {
	return s.Service.DeleteBucket(s.caller, name)
}

// List is as in package object.
func (s *Session) List(bucket string, q coord.Selection) (coord.Page, error) {
	return s.Service.List(s.caller, bucket, q)
}

// Usage is as in package object.
func (s *Session) Usage(bucket string) (wire.BucketUsage, error) {
	return s.Service.Usage(s.caller, bucket)
}

// Read is as in package object.
func (s *Session) Read(req object.Read) (*object.File, error) {
	return s.Service.Read(s.caller, req)
}

// BeginRestore is as in package object.
func (s *Session) BeginRestore(name string) error {
	return s.Service.BeginRestore(s.caller, name)
}

// EndRestore is as in package object.
func (s *Session) EndRestore(name string) error {
	return s.Service.EndRestore(s.caller, name)
}

// Restoring is as in package object.
func (s *Session) Restoring(name string) (bool, error) {
	return s.Service.Restoring(s.caller, name)
}

// Write is as in package object.
func (s *Session) Write(req object.Write) (record.Ballot, error) {
	return s.Service.Write(s.caller, req)
}

// Stage is as in package object.
func (s *Session) Stage(req object.Write) (object.Staged, error) {
	return s.Service.Stage(s.caller, req)
}

// TakePlace is as in package object.
func (s *Session) TakePlace(bucket, key string) (*coord.Place, error) {
	return s.Service.TakePlace(s.caller, bucket, key, coord.WatchRivals)
}

// Reserve is as in package object.
func (s *Session) Reserve(bucket, key string) (coord.Reservation, error) {
	return s.Service.Reserve(s.caller, bucket, key)
}

// ReserveSwap is as in package object.
func (s *Session) ReserveSwap(bucket, key string, condition func(*record.Record) error) (coord.Reservation, error) {
	return s.Service.ReserveSwap(s.caller, bucket, key, condition)
}

// Complete is as in package upload.
func (s *Session) Complete(req upload.Completion) (file record.Record, err error) {
	return s.Multipart.Complete(s.caller, req)
}

// Abort is as in package upload.
func (s *Session) Abort(bucket string, u record.Upload) error {
	return s.Multipart.Abort(s.caller, bucket, u)
}

// CreateUpload is as in package upload.
func (s *Session) CreateUpload(bucket, key string, headers []record.Header, r *coord.Reservation) (record.UploadID, error) {
	return s.Multipart.CreateUpload(s.caller, bucket, key, headers, r)
}

// Resume is as in package upload.
func (s *Session) Resume(bucket string, u record.Upload) (upload.InProgress, error) {
	return s.Multipart.Resume(s.caller, bucket, u)
}

// Parts is as in package upload.
func (s *Session) Parts(bucket string, u record.Upload, from uint16, limit int) ([]upload.Part, []record.Header, error) {
	return s.Multipart.Parts(s.caller, bucket, u, from, limit)
}

// Uploads is as in package upload.
func (s *Session) Uploads(bucket, prefix string, from record.Upload, limit int) (uploads []upload.Open, err error) {
	return s.Multipart.Uploads(s.caller, bucket, prefix, from, limit)
}
