package pieces

import (
	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/proto/record"
)

// idsPerWord leaves about one new id in a hundred in doubt when the filter is fullest.
const idsPerWord = 4

// newcomers proves that the index has no row for a piece, so that most puts need no lookup. Only the writer uses it,
// and every piece that reaches the index of a running disk passes the writer first.
//
// Pieces come roughly in the order of their eras. Once the index is found to have no piece of a series from some era
// on, every such piece that it ever gets is in a Bloom filter. So a piece that the filter lacks is new.
type newcomers struct {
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

func newNewcomers(ids int) newcomers {
	return newcomers{series: map[record.BlobID]series{}, filter: make([]uint64, max(ids/idsPerWord, 1))}
}

func seriesOf(id record.BlobID) record.BlobID { return firstID(id.Group()).Piece(id.Kind()) }

// admit notes a piece, and reports whether it is certainly new.
// noneSince reports whether the index has no piece of an id's series from the id's era on.
func (n *newcomers) admit(id record.BlobID, noneSince func(record.BlobID) bool) bool {
	if n.added == len(n.filter)*idsPerWord {
		n.empty()
	}
	s := n.series[seriesOf(id)]
	if era := id.Era(); era >= s.unseen { // so no piece of that era waits in the queue, where noneSince would miss it
		if !s.filtered && noneSince(id) {
			s.filtered, s.since = true, era
		}
		s.unseen = era + 1
		n.series[seriesOf(id)] = s
	}
	seen := n.add(id)
	return !seen && s.filtered && id.Era() >= s.since
}

// add reports whether the filter may have had the id already.
func (n *newcomers) add(id record.BlobID) bool {
	hash := xxhash.Sum64(id[:])
	word := &n.filter[hash>>24%uint64(len(n.filter))]
	var bits uint64
	for shift := 0; shift < 24; shift += 6 {
		bits |= 1 << (hash >> shift % 64)
	}
	seen := *word&bits == bits
	*word |= bits
	n.added++
	return seen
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
