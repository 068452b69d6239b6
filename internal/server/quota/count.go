package quota

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// This file works a count out from the owners' answers. It sends nothing, and reads no clock.

// maxDiffering bounds the keys that one count weighs one by one in a route.
const maxDiffering = 4096

// count is what a bucket or a route holds.
type count struct {
	// If bounded is set, the writes that had been acknowledged when the count began come to no more than most.
	most    weight
	bounded bool
	// If current is set, there was at least least at some instant of the count.
	least   weight
	current bool
	// likely is what users are shown. It comes from the share heard of the bucket's hashes.
	likely weight
	heard  float64
	// keys has the names that were asked for, and those on which the owners may differ.
	keys map[string]keyCount
}

// keyCount is the values that a read of one key may return.
type keyCount struct {
	values []wire.Weighed // highest ballot first
	// confirmed is the highest ballot that a quorum has reached. No lower one can win.
	confirmed record.Ballot
}

func (k keyCount) bounds() (least, most weight) {
	least = k.values[0].Weight
	for _, v := range k.values {
		least, most = least.Min(v.Weight), most.Max(v.Weight)
	}
	return least, most
}

func (c *count) exact() bool { return c.current && c.least == c.most }

// sum adds up the counts of a bucket's routes.
func sum(routes []*route) count {
	all := count{bounded: true, current: true, keys: map[string]keyCount{}}
	for _, r := range routes {
		c := &r.count
		all.most, all.least, all.likely = all.most.Plus(c.most), all.least.Plus(c.least), all.likely.Plus(c.likely)
		all.bounded, all.current, all.heard = all.bounded && c.bounded, all.current && c.current, all.heard+c.heard
		maps.Copy(all.keys, c.keys)
	}
	// A server that has yet to count its routes one by one gives the same total for each.
	totals := map[config.ServerID]weight{}
	for _, r := range routes {
		for _, a := range r.inexact {
			totals[a.from.Server] = totals[a.from.Server].Max(a.Weight)
		}
	}
	for _, total := range totals {
		all.most = all.most.Plus(total)
	}
	return all
}

// answer is what one owner has said of a route.
type answer struct {
	wire.RouteCount
	from  wire.Sender
	since config.Version
}

// cursorIn returns how much of another owner's log the answer has, if it is known to have any.
func (a *answer) cursorIn(source *answer) (record.Position, bool) {
	i := slices.IndexFunc(a.Merged, func(m wire.Merged) bool { return m.Source == source.from.Server })
	if i < 0 {
		return record.Position{}, false
	}
	return a.Merged[i].Log, true
}

// route is the count of one route, as it goes through its steps.
type route struct {
	*config.Route
	under   wire.Under
	windows []config.Window // those to consult (rule 2)
	// first has the first answers of the owners that may vote.
	first []*answer
	// base is the owner whose weight is corrected by the records of the other members, and is itself the first of
	// them.
	members []*answer
	names   []string

	count count
	// inexact has the answers whose weight must be added to count.most, once for each server.
	inexact []*answer
}

// covered reports whether every acknowledged write is on one of the servers that have given the answers.
func (r *route) covered(answers []*answer) bool {
	voters := make([]config.Voter, len(answers))
	for i, a := range answers {
		voters[i] = config.Voter{Server: a.from.Server, Since: a.since}
	}
	return len(answers) > 0 && config.Covered(r.windows, voters)
}

// hear takes an owner's first answer. Until there is a proof, the fullest owner is believed.
func (r *route) hear(a *answer) {
	likely := a.Weight
	if !a.Exact {
		likely = scaled(likely, r.Span.Share()/a.Share)
	}
	r.count.likely, r.count.heard = r.count.likely.Max(likely), r.Span.Share()
	if !a.CatchingUp {
		r.first = append(r.first, a)
	}
}

func scaled(w weight, by float64) weight {
	of := func(n int64) int64 { return int64(math.Round(float64(n) * by)) }
	return weight{Files: of(w.Files), Bytes: of(w.Bytes), Records: of(w.Records)}
}

// everyOwnerIn reports whether no owner is left that could have a value which the answers lack. A quorum lacks one
// if only one of its members had it, and has replaced it by a write that may never take effect.
func (r *route) everyOwnerIn(answers []*answer) bool {
	return len(answers) == len(config.OwnersOf(r.windows)) && r.covered(answers)
}

// bound needs no comparison: the route holds no more than its owners hold together.
func (r *route) bound() {
	if r.everyOwnerIn(r.first) {
		r.boundBy(r.first...)
	}
}

// quickestQuorum returns the first answers that cover the route, or else all. In a loan it leaves out the stand-ins.
// Nothing brings a stand-in's records into line while the other owners agree, not even a read. So a count that
// compared them would cost far more, and would stay inexact until the loan ended.
func (r *route) quickestQuorum() []*answer {
	var quorum []*answer
	for _, a := range r.first {
		if r.Window(r.under.Window).Loan && r.Borrows(a.from.Server) {
			continue
		}
		if quorum = append(quorum, a); r.covered(quorum) {
			return quorum
		}
	}
	return r.first
}

// toConfirm returns the names that must be read before the members' answers prove anything (rule 4).
func (r *route) toConfirm(last []*answer) (names []string) {
	if r.everyOwnerIn(last) {
		return nil
	}
	for i, name := range r.names {
		if k := r.keyCount(last, i); k.values[0].Ballot != k.confirmed {
			names = append(names, name)
		}
	}
	return names
}

func (r *route) boundBy(answers ...*answer) {
	r.count.bounded, r.count.most, r.inexact = true, weight{}, nil
	for _, a := range answers {
		if a.Exact {
			r.count.most = r.count.most.Plus(a.Weight)
		} else {
			r.inexact = append(r.inexact, a)
		}
	}
}

// chooseMembers picks the base that is least behind enough other owners.
// An owner in whose log the base has no cursor is read whole, so it must be needed, and hold little.
func (r *route) chooseMembers() {
	const wholeRead = 1 << 40
	least := int64(math.MaxInt64)
	for _, base := range r.first {
		members, behind := []*answer{base}, int64(0)
		for _, other := range r.first {
			if at, follows := base.cursorIn(other); follows {
				members, behind = append(members, other), behind+int64(other.from.Log.Seq)-int64(at.Seq)
			}
		}
		for _, other := range r.first {
			if !r.covered(members) && !slices.Contains(members, other) && other.Weight.Records <= maxDiffering {
				members, behind = append(members, other), behind+wholeRead*(1+other.Weight.Records)
			}
		}
		if base.Exact && behind < least && r.covered(members) {
			least, r.members = behind, members
		}
	}
}

// cursorFor returns from where a member must name its changes. Up to there, the base has what another member has.
// The base's own records up to there are on a second owner, so none is a lone delete that may never take effect.
func (r *route) cursorFor(member *answer) wire.Cursor {
	base := r.members[0]
	at, _ := base.cursorIn(member)
	if member != base {
		return wire.Cursor{Log: at}
	}
	for _, other := range r.first {
		if merged, follows := other.cursorIn(base); follows && merged.Seq >= at.Seq {
			at = merged
		}
	}
	return wire.Cursor{Log: cmp.Or(at, base.from.Log)}
}

// differing returns the names that the members' logs do not all show with the same ballot.
func differing(logs [][]record.Digest) (names []string) {
	shown := map[record.Digest]int{}
	for _, d := range slices.Concat(logs...) {
		d.Promise = record.Ballot{}
		shown[d]++
	}
	for d, n := range shown {
		if n < len(logs) {
			names = append(names, d.Key.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// prove corrects the base's weight by the members' records of the names. The base has every other record that
// they had.
// last has the members' answers to that question, the base's first.
func (r *route) prove(last []*answer) {
	base := last[0]
	c := count{most: base.Weight, least: base.Weight, likely: base.Weight, bounded: true, current: true}
	c.heard, c.keys = r.Span.Share(), make(map[string]keyCount, len(r.names))
	for i, name := range r.names {
		k, own := r.keyCount(last, i), base.Values[i].Weight
		least, most := k.bounds()
		c.least, c.most = c.least.Minus(own).Plus(least), c.most.Minus(own).Plus(most)
		c.likely, c.keys[name] = c.likely.Minus(own).Plus(k.values[0].Weight), k
	}
	r.count, r.inexact = c, nil
	if !r.Span.Whole() {
		r.count.least = c.least.Minus(r.grownBy(last))
	}
}

// grownBy returns what the route has gained since the first answers. Routes are weighed at different instants,
// so their sum could have both a file that was deleted and one that then took its room.
func (r *route) grownBy(last []*answer) (grown weight) {
	for _, a := range last {
		grown = grown.Max(a.Grown.Minus(answerOf(r.members, a.from).Grown))
	}
	return grown
}

// answerOf returns the answer that came from the same boot of a server, or nil.
func answerOf(answers []*answer, from wire.Sender) *answer {
	for _, a := range answers {
		if a.from.Server == from.Server && a.from.Boot == from.Boot {
			return a
		}
	}
	return nil
}

// keyCount goes down the members' records of one name until a quorum of the open window has that ballot
// or a higher one (rule 4).
func (r *route) keyCount(last []*answer, name int) (k keyCount) {
	highestFirst := func(a, b *answer) int { return b.Values[name].Ballot.Compare(a.Values[name].Ballot) }
	var voters []config.Voter
	for _, a := range slices.SortedStableFunc(slices.Values(last), highestFirst) {
		k.values = append(k.values, a.Values[name])
		voters = append(voters, config.Voter{Server: a.from.Server, Since: a.since})
		if open := r.Window(r.under.Window); open.Votes(voters) >= max(open.Quorum(), 1) {
			k.confirmed = a.Values[name].Ballot
			break
		}
	}
	return k
}
