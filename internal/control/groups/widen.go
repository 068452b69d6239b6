package groups

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// This file decides which groups become wide, and with which code.
//
// Every group begins with copies alone, and widens when its first blobs are halfway to code-after. A group keeps its code for good,
// so it is chosen as late as possible: a cluster that is started one server at a time has by then the size that it will have.

const (
	// wideCluster is the number of servers from which the default is 5+4. That leaves each zone a server to rebuild on.
	wideCluster = 12
	// widenAtOnce bounds one change, since each widening has its new holders compare the whole group.
	widenAtOnce = 64
)

// chosenCode is the code for groups that widen now.
type chosenCode struct {
	code    config.Code
	whyNone string // if the operator wants one
}

// chooseCode needs a place for each shard on the servers that are left. The defaults can spare a shard for each row, which is a zone's,
// and one more. A dead server counts toward the cluster's size until it is drained, or each death among twelve would change the code.
func chooseCode(c *config.Config, sets *place.Copysets, left []config.ServerID) chosenCode {
	if c.Settings.Code == config.NoCode {
		return chosenCode{}
	}
	code := c.Settings.Code.Code()
	if code.IsZero() {
		code = config.NewCode(5, 4)
		if len(sets.Servers) < wideCluster || !sets.HasRoomFor(code, left) {
			code = config.NewCode(3, 3)
		}
	}
	if err := code.CheckSaving(); err != nil {
		return chosenCode{whyNone: err.Error()}
	}
	if !sets.HasRoomFor(code, left) {
		return chosenCode{whyNone: fmt.Sprintf("%s needs %d servers, with at most %d of them in one zone", code, code.Width(), code.Rows())}
	}
	return chosenCode{code: code}
}

// isOutdated reports whether a group has another code than new blobs should get. If they should get none, that is any group that codes.
func (d *survey) isOutdated(g Group) bool {
	if d.code.IsZero() {
		return d.Config.Codes(g.Group)
	}
	return g.IsWide() && g.Code != d.code
}

// heldFor returns how long a group of copies has had blobs. One that is older than the term may have had them for any time.
func (t *Tracker) heldFor(g Group, now time.Duration) (longest time.Duration) {
	for _, r := range g.holdings {
		switch {
		case r.Pieces == 0:
		case g.ID <= t.inherited:
			return forEver
		default:
			longest = max(longest, now-r.filled)
		}
	}
	return longest
}

// forEver is longer than any setting.
const forEver = 100 * 365 * 24 * time.Hour

// widenGroups gives the code to the groups of copies that will soon have use for it.
func (m *slotMover) widenGroups() {
	if m.code.IsZero() {
		return
	}
	var due []Group
	short := core.ShortOfRoom(m.Config, m.Health, m.space)
	future := futureHolders(m.Config, core.EndOfTime)
	for _, g := range m.groups {
		if !g.IsWide() && m.isDueToWiden(g, short) && m.isAtRest(g) && !future.changes(g.Group) {
			due = append(due, g)
		}
	}
	if len(due) == 0 {
		return
	}
	// Groups are made server by server. In that order, the last servers could be given no shards once the others had too many.
	rand.New(rand.NewPCG(uint64(m.Config.Version), 0)).Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
	burden, promised := m.shardsToCome()
	freed := m.copiesToGo(due)
	for _, g := range due {
		shard := float64(g.Bytes) / float64(m.code.K)
		servers := slices.DeleteFunc(slices.Clone(m.sets.Servers), func(id config.ServerID) bool {
			return m.Health[id] != place.Up || m.Resting(id) || m.space[id].Known && m.room(id)+freed[id]-promised[id] <= shard
		})
		holders := m.sets.Widen(g.CopyHolders(), m.code, servers, func(id config.ServerID) float64 { return burden[id] })
		if holders == nil {
			continue
		}
		for _, id := range holders {
			burden[id], promised[id] = burden[id]+m.finalShard(g, m.code), promised[id]+shard
		}
		m.Delta.WidenGroups = append(m.Delta.WidenGroups, config.Widening{Group: g.ID, Code: m.code, Holders: holders})
		m.claimedGroups[g.ID] = struct{}{}
		if len(m.Delta.WidenGroups) == widenAtOnce {
			return
		}
	}
}

// isDueToWiden reports whether a group's blobs are halfway to code-after, or take room that a holder's zone is short of.
func (m *slotMover) isDueToWiden(g Group, short []config.ServerID) bool {
	held := m.tracker.heldFor(g, m.Elapsed)
	return held > m.Config.Settings.CodingAge()/2 || held > 0 && slices.ContainsFunc(short, g.HasHolder)
}

// copiesToGo returns, by server id, the room that coding will give back once some more groups are wide.
// So servers that are full of copies can be given slots for shards.
func (m *slotMover) copiesToGo(widening []Group) []float64 {
	freed := make([]float64, len(m.space))
	add := func(g Group, code config.Code) {
		for _, id := range g.CopyHolders() {
			freed[id] += float64(g.CopyBytes - g.CopyBytes/int64(code.K))
		}
	}
	for _, g := range widening {
		add(g, m.code)
	}
	for _, g := range m.groups {
		if m.Config.Codes(g.Group) {
			add(g, g.Code)
		}
	}
	return freed
}

// isAtRest reports whether a group is healthy, and neither this draft nor a redeploy or a drain is at work on it.
func (m *slotMover) isAtRest(g Group) bool {
	_, claimed := m.claimedGroups[g.ID]
	busy := func(id config.ServerID) bool {
		return m.Health[id] != place.Up || m.Resting(id) || m.Leaving(id) || g.isWiped(id)
	}
	return !claimed && g.IsComplete() && !slices.ContainsFunc(g.Holders, busy)
}

// shardsToCome returns, by server id, what its slots for shards alone will hold in the end, and what the present copies will add to them.
// The slots for copies are left out: there are as many in each server's share of the open groups.
func (m *slotMover) shardsToCome() (final, promised []float64) {
	final, promised = make([]float64, len(m.space)), make([]float64, len(m.space))
	for _, g := range m.groups {
		for _, id := range g.Holders[config.Copies:] {
			final[id] += m.finalShard(g, g.Code)
			promised[id] += float64(g.CopyBytes) / float64(g.Code.K)
		}
	}
	return final, promised
}

// finalShard is about what a slot will hold once the group is coded. An open group will take at least one load of copies.
func (m *slotMover) finalShard(g Group, code config.Code) float64 {
	bytes := float64(g.ShardBytes) + float64(g.CopyBytes)/float64(code.K)
	if limit := m.sizeLimit(g); !g.Closed && limit < math.MaxInt64 {
		bytes = max(bytes, float64(limit)/float64(code.K))
	}
	return max(bytes, 1)
}
