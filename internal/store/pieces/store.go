// Package pieces keeps the pieces of blobs that a server holds, on one or more disks. docs/pieces.md has the design.
//
// Nothing is shown before it is synced. Methods block, in the sense of package env, unless they say that they do not.
package pieces

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

var (
	// ErrNotFound means that the piece is not held.
	ErrNotFound = errors.New("no such piece")
	// ErrBusy means that the disk's queue is full, or that the disk has stalled. A later call may succeed.
	ErrBusy = errors.New("the disk is busy")
	// ErrFull means that the disk has reached its reserve.
	ErrFull = errors.New("the disk is full")
	// ErrDiskFailed means that the group's disk is out of use until the next start.
	ErrDiskFailed = errors.New("the disk has failed")
	// ErrCorrupt means that a stored piece was damaged. It has been discarded, and Lost lists it.
	ErrCorrupt = disk.ErrCorrupt
	// ErrVoid means that a position is not in the group's history here. Its user must start again from zero.
	ErrVoid = errors.New("the position is void")
	// ErrInvalid means that an argument is out of range.
	ErrInvalid = errors.New("invalid argument")
	// ErrFormat means that a later version wrote the disk.
	ErrFormat = errors.New("unknown format")
	// ErrClosed follows Close.
	ErrClosed = errors.New("the piece store is closed")
)

// Options is what a store needs.
type Options struct {
	Runtime env.Runtime
	Disks   []Disk
	Log     *slog.Logger
	// EraseWithin returns the time after a drop by which the piece's bytes and its key's name are in no file.
	// It is asked every second, and must not block.
	EraseWithin func() time.Duration
	// OnLoss, if set, is told the groups of a disk that fails after Open. It must not block. See Store.Rehome.
	OnLoss func(groups []record.GroupID)
	Tuning Tuning
}

// Piece is a whole copy of a blob.
type Piece struct {
	ID   record.BlobID
	Key  record.Key
	Sums record.Sums
	Data []byte
}

// Info describes a piece.
type Info struct {
	ID   record.BlobID
	Key  record.Key
	Size int
}

// Store is all of a server's disks. A group lives on one of them.
type Store struct {
	options Options
	volumes []*volume

	// mu is held from choosing a group's disk until the change is in that disk's queue.
	mu    sync.Mutex
	homes map[record.GroupID]*volume
	open  bool
}

// Open recovers the disks, and prepares those that are empty. It leaves out a disk that does not work, and fails if none does.
func Open(o Options) (*Store, error) {
	s := &Store{options: o, homes: map[record.GroupID]*volume{}}
	for _, d := range o.Disks {
		s.volumes = append(s.volumes, startVolume(o, d, s.reportLoss))
	}
	if err := s.awaitVolumes(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.findHomes()
	return s, nil
}

func (s *Store) awaitVolumes() error {
	var failures []error
	for _, v := range s.volumes {
		v.opened.Wait(v.rt, env.Forever)
		err := v.failure()
		if err == nil {
			continue
		}
		if errors.Is(v.cause, ErrFormat) {
			return fmt.Errorf("%s: %w", v.disk.name(), v.cause)
		}
		failures = append(failures, err)
	}
	if len(failures) == len(s.volumes) {
		return errors.Join(append([]error{errors.New("no disk can hold pieces")}, failures...)...)
	}
	return nil
}

// Close fails the changes that are still queued. It does not wait long for a disk that hangs.
func (s *Store) Close() (err error) {
	for _, v := range s.volumes {
		v.stop(ErrClosed, nil)
	}
	for _, v := range s.volumes {
		if v.closed.Wait(v.rt, stalledTicks*tick) {
			err = errors.Join(err, v.closeErr)
		}
	}
	return err
}

// Put returns once the piece is synced. It may be repeated. It fails with record.ErrChecksum if the sums do not match.
func (s *Store) Put(p Piece) error {
	c, err := putChange(p)
	if err != nil {
		return err
	}
	return s.submit(c).Wait()
}

func putChange(p Piece) (*change, error) {
	if p.ID == (record.BlobID{}) {
		return nil, fmt.Errorf("%w: the zero id, which no listing could show", ErrInvalid)
	}
	if len(p.Data) == 0 || len(p.Data) > record.MaxBlobSize || len(p.Key.Name) > MaxNameSize {
		return nil, fmt.Errorf("%w: a piece of %d bytes with a name of %d", ErrInvalid, len(p.Data), len(p.Key.Name))
	}
	return &change{op: op{Kind: opPut, ID: p.ID}, piece: p}, p.Sums.Check(p.ID, p.Data)
}

// Drop does not block. Unless the queue is full, no later call shows the pieces, whether held or lost.
// A crash may bring them back until the ticket has succeeded. An id that is not held is passed over.
func (s *Store) Drop(ids ...record.BlobID) *Ticket {
	changes := make([]*change, len(ids))
	for i, id := range ids {
		changes[i] = &change{op: op{Kind: opDrop, ID: id}}
	}
	return s.submit(changes...)
}

// DropGroup is Drop for all that the group has, however much, and for its value. Its positions become void.
// A full queue does not refuse it.
func (s *Store) DropGroup(g record.GroupID) *Ticket {
	return s.submit(&change{op: op{Kind: opDropGroup, ID: firstID(g)}})
}

// SetValue durably replaces the group's value. A crash or a rollback that keeps it also keeps every change to the group
// that had succeeded before the call. The group counts as held from then on, even with no pieces.
func (s *Store) SetValue(g record.GroupID, value []byte) error {
	return s.QueueValue(g, value).Wait()
}

// QueueValue is a SetValue that does not block. It takes effect before any change that is asked for after it has returned.
func (s *Store) QueueValue(g record.GroupID, value []byte) *Ticket {
	if len(value) > MaxValueSize {
		t := newTicket(s.options.Runtime, 1)
		t.finish(fmt.Errorf("%w: a value of %d bytes", ErrInvalid, len(value)))
		return t
	}
	return s.submit(&change{op: op{Kind: opSetValue, ID: firstID(g), Value: slices.Clone(value)}})
}

func (s *Store) submit(changes ...*change) *Ticket {
	t := newTicket(s.options.Runtime, len(changes))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range changes {
		c.ticket = t
		g := c.op.ID.Group()
		if s.homes[g] == nil && (c.op.Kind == opPut || c.op.Kind == opSetValue) {
			s.homes[g] = s.roomiest()
		}
		if v := s.homes[g]; v != nil {
			v.enqueue(c)
		} else {
			t.finish(nil)
		}
	}
	return t
}

func (s *Store) home(g record.GroupID) *volume {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.homes[g]
}

// Groups returns the groups that are held on disks that work, in order. It does not block.
func (s *Store) Groups() []record.GroupID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.homes)), func(g record.GroupID) bool {
		info, _ := s.homes[g].describe(g) // a failed disk holds none
		return info.Head == record.Position{}
	})
}

// GroupInfo describes a group. It is zero for one that is not held.
type GroupInfo struct {
	// Head is the position of the last arrival. Its Seq changes with nothing else, and its Epoch with each start.
	Head record.Position
	// Pieces, Bytes and Lost follow a Drop once it is durable.
	Pieces, Bytes, Lost int64
	Value               []byte // must not be changed
	Disk                string
}

// Group does not block, and reads no disk. It fails only if the group's disk has, or after Close.
func (s *Store) Group(g record.GroupID) (GroupInfo, error) {
	v := s.home(g)
	if v == nil {
		return GroupInfo{}, nil
	}
	return v.describe(g)
}

// Head returns Group's Head.
func (s *Store) Head(g record.GroupID) (record.Position, error) {
	info, err := s.Group(g)
	return info.Head, err
}

// Ticket tells when changes are durable.
type Ticket struct {
	rt   env.Runtime
	done env.Latch

	mu   sync.Mutex
	left int
	err  error
}

func newTicket(rt env.Runtime, changes int) *Ticket {
	t := &Ticket{rt: rt, left: changes}
	if changes == 0 {
		t.done.Open()
	}
	return t
}

// Wait returns nil once all the changes are durable, or else the first failure.
func (t *Ticket) Wait() error {
	t.done.Wait(t.rt, env.Forever)
	return t.Err()
}

// Err returns the first failure so far, and does not block. A refusal shows here as soon as the ticket is returned.
func (t *Ticket) Err() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.err
}

func (t *Ticket) finish(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.err == nil {
		t.err = err
	}
	t.left--
	if t.left == 0 {
		t.done.Open()
	}
}
