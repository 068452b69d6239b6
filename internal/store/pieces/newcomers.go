package pieces

import (
	"sync"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/proto/record"
)

// idsPerWord leaves about one new id in a hundred in doubt when the filter is fullest.
const idsPerWord = 4

// newcomers proves that the index has no row for a piece, so that most puts need no lookup.
// Every piece that reaches the index of a running disk passes the writer first, which admits it here.
//
// Pieces come roughly in the order of their eras. Once the index is found to have no piece of a series from some era
// on, every such piece that it ever gets is in a Bloom filter. So a piece that the filter lacks is new.
type newcomers struct {
	mu     sync.Mutex               // only the writer changes the fields, so it may read them without this
	series map[record.BlobID]series // by seriesOf
	filter []uint64
	added  int
}

// series is what the writer knows of one group's pieces of one kind. Their ids are adjacent, and sorted by era.
type series struct {
	// unseen is above the era of every piece that the writer has had.
	unseen record.Era
	// If filtered is set, the filter has every piece of the era since or later that is stored or queued.
	filtered bool
	since    record.Era
}

func newNewcomers(ids int) *newcomers {
	return &newcomers{series: map[record.BlobID]series{}, filter: make([]uint64, max(ids/idsPerWord, 1))}
}

func seriesOf(id record.BlobID) record.BlobID { return firstID(id.Group()).Piece(id.Kind()) }

// admit notes a piece, and reports whether it is certainly new.
// noneSince reports whether the index has no piece of an id's series from the id's era on.
func (n *newcomers) admit(id record.BlobID, noneSince func(record.BlobID) bool) bool {
	// No piece of an unseen era waits in the queue, where noneSince would miss it.
	s := n.series[seriesOf(id)]
	begins := !s.filtered && id.Era() >= s.unseen && noneSince(id)
	n.mu.Lock()
	defer n.mu.Unlock()
	if begins {
		s.filtered, s.since = true, id.Era()
	}
	s.unseen = max(s.unseen, id.Era()+1)
	n.series[seriesOf(id)] = s
	isNew := n.lacksLocked(id)
	word, bits := n.place(id)
	*word |= bits
	n.added++
	if n.added == len(n.filter)*idsPerWord {
		n.empty()
	}
	return isNew
}

// lacks reports whether a piece is certainly neither in the index nor past the writer.
func (n *newcomers) lacks(id record.BlobID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.lacksLocked(id)
}

func (n *newcomers) lacksLocked(id record.BlobID) bool {
	s := n.series[seriesOf(id)]
	word, bits := n.place(id)
	return s.filtered && id.Era() >= s.since && *word&bits != bits
}

// place returns an id's bits in the filter.
func (n *newcomers) place(id record.BlobID) (word *uint64, bits uint64) {
	hash := xxhash.Sum64(id[:])
	for shift := 0; shift < 24; shift += 6 {
		bits |= 1 << (hash >> shift % 64)
	}
	return &n.filter[hash>>24%uint64(len(n.filter))], bits
}

// empty makes room in the filter, which from then on speaks only for the eras to come.
func (n *newcomers) empty() {
	clear(n.filter)
	n.added = 0
	for key, s := range n.series {
		s.since = s.unseen
		n.series[key] = s
	}
}

// noneSince serves newcomers.admit. If the index fails, the lookup that follows reports that.
func (v *volume) noneSince(id record.BlobID) bool {
	var born record.Seq
	v.locked(func() { born = v.groups[id.Group()].Born })
	from := record.NewBlobID(id.Group(), id.Era(), 0).Piece(id.Kind())
	last := record.NewBlobID(id.Group(), record.MaxEra, 1<<64-1).Piece(id.Kind())
	none := true
	err := v.index.Range(pieceTable.piece(born, from), successor(pieceTable.piece(born, last)))(func(_, _ []byte) bool {
		none = false
		return false
	})
	return none && err == nil
}
