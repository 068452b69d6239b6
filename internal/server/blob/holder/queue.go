package holder

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/pace"
)

// orderBytes is the size of a batch of repair. Several must fit a busy server's allowance, so that one is read while
// another is decoded and a third is synced. See journal/decisions/one-way-to-repair.md.
const orderBytes = 256 << 10

// order is a batch of repair: one kind of piece of some blobs of a group, which are equally urgent.
type order struct {
	kind record.PieceKind
	step step // fetch or rebuild
	// spare is how many more pieces each blob can lose.
	spare int
	blobs []shown
}

func (o order) group() *config.Group { return o.blobs[0].group }

func (o order) bytes() (total int) {
	for _, s := range o.blobs {
		total += s.sizeOf(o.kind)
	}
	return total
}

// supplier returns the member that is asked first.
func (o order) supplier(by preference) config.ServerID {
	if offers := o.blobs[0].offers(o.kind, by); len(offers) > 0 {
		return offers[0].member
	}
	return by.self
}

// queue gathers the pieces that one survey calls for.
type queue []order

func (q *queue) add(s shown, kind record.PieceKind, next step) {
	spare := s.spare()
	i := slices.IndexFunc(*q, func(o order) bool { return o.kind == kind && o.step == next && o.spare == spare })
	if i < 0 {
		i, *q = len(*q), append(*q, order{kind: kind, step: next, spare: spare})
	}
	(*q)[i].blobs = append((*q)[i].blobs, s)
}

// orders returns batches that each fit a message, those with the fewest spare pieces first.
func (q queue) orders(most int) (orders []order) {
	for _, o := range q {
		for _, blobs := range batches(o.blobs, most, orderBytes, func(s shown) int { return s.sizeOf(o.kind) }) {
			orders = append(orders, order{o.kind, o.step, o.spare, blobs})
		}
	}
	slices.SortStableFunc(orders, func(a, b order) int { return cmp.Compare(a.spare, b.spare) })
	return orders
}

// urgency keeps that order among the batches of all groups. A blob that can lose two pieces is as safe as three copies.
func urgency(spare int) pace.Class {
	return []pace.Class{pace.LastCopy, pace.Repair, pace.Move}[min(max(spare, 0), 2)]
}
