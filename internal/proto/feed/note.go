package feed

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// notePatience is how long a note waits for the saving of another. It bounds how many wait for a disk that hangs.
const notePatience = time.Second

// Note is what a server keeps on disk for the control members, whose own disks may go back. It travels as the payload
// of a Watch, and the reply's payload is all that the server has noted. An older program ignores it.
type Note struct {
	// Epoch and Version are of the latest config that most members have synced. They are noted before any server is given it.
	Epoch   uint64
	Version config.Version
	List    List
}

// List is a change of the control members. It is noted before the new ones begin, since the config names them only afterwards.
type List struct {
	config.Controls
	Epoch uint64         // the first of the new members, or 0 if there has been no change
	After config.Version // the last version that the former members wrote
}

// DecodeNote takes no bytes for the empty note.
func DecodeNote(b []byte) (n Note, err error) {
	if len(b) > 0 {
		err = json.Unmarshal(b, &n)
	}
	return n, err
}

// Encode returns the note's bytes.
func (n Note) Encode() []byte {
	b, _ := json.Marshal(n) // it has only numbers and strings
	return b
}

// Beyond reports whether the note tells of a later config than that of an epoch and a version.
func (n Note) Beyond(epoch uint64, v config.Version) bool {
	return cmp.Or(cmp.Compare(n.Epoch, epoch), cmp.Compare(n.Version, v)) > 0
}

// With returns the later config and the later list of two notes, and whether either is other's.
func (n Note) With(other Note) (_ Note, changed bool) {
	if other.Beyond(n.Epoch, n.Version) {
		n.Epoch, n.Version, changed = other.Epoch, other.Version, true
	}
	if other.List.Epoch > n.List.Epoch {
		n.List, changed = other.List, true
	}
	return n, changed
}

// Removes reports whether an address is that of a former member.
func (l List) Removes(address string) bool { return slices.Contains(l.Removed, address) }

// Notebook holds a server's note. It is safe for concurrent use.
type Notebook struct {
	rt     env.Runtime
	save   func([]byte) error
	saving sync.Mutex
	saved  atomic.Pointer[Note]
}

// NewNotebook begins with what save was given last.
func NewNotebook(rt env.Runtime, saved []byte, save func([]byte) error) (*Notebook, error) {
	n, err := DecodeNote(saved)
	b := &Notebook{rt: rt, save: save}
	b.saved.Store(&n)
	return b, err
}

// Note returns what is on disk.
func (b *Notebook) Note() Note { return *b.saved.Load() }

// Answer saves the note that a Watch brings, if any, and only then has watch answer.
func (b *Notebook) Answer(req *wire.Request, watch func(*wire.Watch) *wire.Reply) *wire.Reply {
	if len(req.Payload) == 0 {
		return watch(req.Watch)
	}
	n, err := DecodeNote(req.Payload)
	if err == nil {
		err = b.add(n)
	}
	if err != nil {
		return wire.Fail(err)
	}
	reply := watch(req.Watch)
	reply.Payload = b.Note().Encode()
	return reply
}

func (b *Notebook) add(n Note) error {
	for giveUp := b.rt.Elapsed() + notePatience; b.rt.Elapsed() < giveUp; env.Sleep(b.rt, time.Millisecond) {
		if _, changed := b.Note().With(n); !changed {
			return nil
		}
		if b.saving.TryLock() {
			return b.saveAndUnlock(n)
		}
	}
	return errors.New("its disk is slow")
}

func (b *Notebook) saveAndUnlock(n Note) error {
	defer b.saving.Unlock()
	next, _ := b.Note().With(n)
	err := b.save(next.Encode())
	if err == nil {
		b.saved.Store(&next)
	}
	return err
}
