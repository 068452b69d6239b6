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

// savePatience is how long a receipt waits for the saving of another. It bounds how many wait for a disk that hangs.
const savePatience = time.Second

// Receipt is what a server keeps on disk for the control members, whose own disks may go back. It travels as the payload
// of a Watch, and the reply's payload is all that the server has noted.
type Receipt struct {
	// Epoch and Version are of the latest config that most members have synced. They are noted before any server is given it.
	Epoch   uint64
	Version config.Version
	List    List
	// Server names who answers with the receipt, so that none counts for another whose address it has.
	Server string `json:",omitempty"`
}

// List is the members of an epoch. It is noted before they begin, and the config names new ones only afterwards.
type List struct {
	config.Controls
	Epoch uint64         // 0 if none has been noted
	After config.Version // the last version before that epoch
}

// DecodeReceipt takes no bytes for the empty receipt.
func DecodeReceipt(b []byte) (n Receipt, err error) {
	if len(b) > 0 {
		err = json.Unmarshal(b, &n)
	}
	return n, err
}

// Encode returns the receipt's bytes.
func (n Receipt) Encode() []byte {
	b, _ := json.Marshal(n) // it has only numbers and strings
	return b
}

// Beyond reports whether the receipt tells of a later config than that of an epoch and a version.
func (n Receipt) Beyond(epoch uint64, v config.Version) bool {
	return cmp.Or(cmp.Compare(n.Epoch, epoch), cmp.Compare(n.Version, v)) > 0
}

// LastEpoch returns the latest epoch that the receipt tells of.
func (n Receipt) LastEpoch() uint64 { return max(n.Epoch, n.List.Epoch) }

// MayBeOf reports whether the named server can be the one that has answered with the receipt.
func (n Receipt) MayBeOf(server string) bool { return n.Server == "" || n.Server == server }

// With returns the later config and the later list of two receipts, and whether either is other's.
func (n Receipt) With(other Receipt) (_ Receipt, changed bool) {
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

// ReceiptBook holds a server's receipt. It is safe for concurrent use.
type ReceiptBook struct {
	rt     env.Runtime
	server string
	save   func([]byte) error
	saving sync.Mutex
	saved  atomic.Pointer[Receipt]
}

// NewReceiptBook begins with what save was given last.
func NewReceiptBook(rt env.Runtime, server string, saved []byte, save func([]byte) error) (*ReceiptBook, error) {
	n, err := DecodeReceipt(saved)
	b := &ReceiptBook{rt: rt, server: server, save: save}
	b.saved.Store(&n)
	return b, err
}

// Receipt returns what is on disk.
func (b *ReceiptBook) Receipt() Receipt { return *b.saved.Load() }

// Answer saves the receipt that a Watch brings, if any, and only then has watch answer.
func (b *ReceiptBook) Answer(req *wire.Request, watch func(*wire.Watch) *wire.Reply) *wire.Reply {
	if len(req.Attachment) == 0 {
		return watch(req.Watch)
	}
	n, err := DecodeReceipt(req.Attachment)
	if err == nil {
		err = b.add(n)
	}
	if err != nil {
		return wire.Fail(err)
	}
	reply, held := watch(req.Watch), b.Receipt()
	held.Server = b.server
	reply.Attachment = held.Encode()
	return reply
}

func (b *ReceiptBook) add(n Receipt) error {
	for giveUp := b.rt.Elapsed() + savePatience; b.rt.Elapsed() < giveUp; env.Sleep(b.rt, time.Millisecond) {
		if _, changed := b.Receipt().With(n); !changed {
			return nil
		}
		if b.saving.TryLock() {
			return b.saveAndUnlock(n)
		}
	}
	return errors.New("its disk is slow")
}

func (b *ReceiptBook) saveAndUnlock(n Receipt) error {
	defer b.saving.Unlock()
	next, _ := b.Receipt().With(n)
	err := b.save(next.Encode())
	if err == nil {
		b.saved.Store(&next)
	}
	return err
}
