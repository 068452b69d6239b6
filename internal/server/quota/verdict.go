package quota

import (
	"cmp"
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// This file has every decision on a write. It sends nothing, and reads no clock.

// reading is the holds on a bucket, and a count that began after they were read.
type reading struct {
	count
	limit weight
	// holds has none that is known to be spent.
	holds []record.Hold
	// extra is room that is taken by no known key.
	extra weight
}

// verdict is what a write does next, unless it is refused.
type verdict uint8

const (
	// standBack: earlier writes hold the room, or the count does not tell. The write gives up any hold.
	standBack verdict = iota
	// hold: the write takes a hold or keeps it, and looks again.
	hold
	admit
)

// judge decides on a write, and says what the write adds at most. held says that its hold was durable before the
// reading began. So any rival is among the holds, or is in the count, or will read this hold.
func (r *reading) judge(own record.Hold, held bool) (_ verdict, adds weight, refusal error) {
	least, adds := r.keys[own.Name].growth(own)
	if err := r.refusal(least); err != nil {
		return standBack, adds, err
	}
	// A replacement has to fit too if a rival adds something. That rival may have read the holds too early to see this
	// one, and have counted the bucket after the file was deleted.
	grows := own.Adds
	for _, rival := range r.holds {
		grows = grows.Max(rival.Adds)
	}
	announced := fits(weight{Files: 1, Bytes: 1, Records: 1}, own.Adds, adds)
	switch {
	case held && announced && r.hasRoom(own, everyHold, grows):
		return admit, adds, nil
	case r.hasRoom(own, func(rival record.Hold) bool { return goesFirst(rival, own) }, adds):
		return hold, adds, nil
	}
	return standBack, adds, nil
}

func everyHold(record.Hold) bool { return true }

func goesFirst(a, b record.Hold) bool {
	return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.ID, b.ID)) < 0
}

func (r *reading) hasRoom(own record.Hold, among func(record.Hold) bool, grows weight) bool {
	return grows == weight{} || r.bounded && fits(r.taken(own, among), r.limit, grows)
}

// taken returns the most that the bucket can weigh once a write and some of the holds have landed.
// Only one write to a key can win, so each key counts once, unless it keeps versions.
func (r *reading) taken(own record.Hold, among func(record.Hold) bool) weight {
	rises := map[string]weight{own.Name: r.keys[own.Name].rise(own)}
	for _, h := range r.holds {
		switch {
		case !among(h):
		case h.Keeps && h.ID != own.ID:
			rises[h.Name] = rises[h.Name].Plus(whole(h.Name, h.Size))
		default:
			rises[h.Name] = rises[h.Name].Max(r.keys[h.Name].rise(h))
		}
	}
	sum := r.most.Plus(r.extra)
	for _, rise := range rises {
		sum = sum.Plus(rise)
	}
	return sum
}

// refusal says why a write does not fit beside what is stored, however the writes under way end.
// It is nil if the write may fit.
func (r *reading) refusal(adds weight) error {
	has, limit := r.least, r.limit
	switch room := limit.Minus(has); {
	case !r.current, fits(adds, room, adds):
		return nil
	case adds.Files > max(room.Files, 0):
		return fmt.Errorf("%w: it holds %d files, and may hold %d", ErrOverQuota, has.Files, limit.Files)
	case adds.Records > max(room.Records, 0):
		return fmt.Errorf("%w: it holds %d files and parts, and a quota of %d bytes allows %d",
			ErrOverQuota, has.Records, limit.Bytes, limit.Records)
	case room.Bytes <= 0:
		return fmt.Errorf("%w: it holds %d bytes, and may hold %d", ErrOverQuota, has.Bytes, limit.Bytes)
	}
	return fmt.Errorf("%w: it holds %d bytes, this write adds %d, and it may hold %d",
		ErrOverQuota, has.Bytes, adds.Bytes, limit.Bytes)
}

// beyond returns what a write adds if it replaces a value.
func beyond(v wire.Weighed, h record.Hold) weight {
	if v.Weight.Records == 0 || h.Keeps {
		return whole(h.Name, h.Size)
	}
	return weight{Bytes: max(h.Size-v.Size, 0)}
}

// growth returns the least and the most that a write to the key adds.
func (k keyCount) growth(h record.Hold) (least, most weight) {
	if len(k.values) == 0 {
		return weight{}, whole(h.Name, h.Size)
	}
	least = beyond(k.values[0], h)
	for _, v := range k.values {
		least, most = least.Min(beyond(v, h)), most.Max(beyond(v, h))
	}
	return least, most
}

// rise returns by how much a write to the key can take the bucket past the most that the count allows for.
func (k keyCount) rise(h record.Hold) weight {
	if len(k.values) == 0 {
		return whole(h.Name, h.Size)
	}
	var after weight
	for _, v := range k.values {
		after = after.Max(v.Weight.Plus(beyond(v, h)))
	}
	_, before := k.bounds()
	return after.Minus(before)
}

// spent reports whether no record that is sent under a hold on the key can win, unless it has already.
func (k keyCount) spent(h record.Hold) bool { return k.confirmed.Above(h.Ceiling) }
