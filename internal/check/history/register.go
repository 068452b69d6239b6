package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// checkRegister decides in O(n log n) whether the key's puts, deletes and reads are linearizable. It is exact if no
// write is conditional. Otherwise it checks less than all, and checkConditions does the rest.
//
// Values are unique, so each lasting lifetime claims a span of time in which nothing else can take effect. What remains
// is to find an instant outside those spans for every other put, every delete and every miss (a read that found no
// file), such that the last write before each miss is a delete.
func (t *timeline) checkRegister(byStart []*event, lifetimes map[Value]*lifetime) *Violation {
	var lasting []*lifetime
	var tasks []task
	for _, e := range byStart {
		if value, ok := e.found(); ok && value == Absent {
			tasks = append(tasks, task{role: miss, event: e, from: e.start, by: e.end})
		}
		if e.kind == Delete && e.mayWrite() {
			tasks = append(tasks, task{role: removal, event: e, from: e.start, by: e.deadline()})
		}
		if e.kind != Put {
			continue
		}
		if r := lifetimes[e.value]; r.lasting() {
			lasting = append(lasting, r)
		} else if r.first != nil {
			tasks = append(tasks, task{role: briefLifetime, event: r.first, lifetime: r, from: r.until(), by: r.from()})
		}
	}
	slices.SortStableFunc(lasting, func(a, b *lifetime) int { return cmp.Compare(a.from(), b.from()) })
	for i := 1; i < len(lasting); i++ {
		if r, next := lasting[i-1], lasting[i]; next.from() < r.until() {
			return t.foundAgain(r, next.first, next)
		}
	}
	for i := range tasks {
		k := &tasks[i]
		if r := covering(lasting, k.from); r != nil {
			if k.by < r.until() {
				return t.foundAgain(r, k.event, k.lifetime)
			}
			k.from = r.until()
		}
		if r := covering(lasting, k.by); r != nil {
			k.by = r.from()
		}
	}
	for _, r := range lasting {
		tasks = append(tasks, task{role: lastingLifetime, event: r.first, lifetime: r, from: r.from(), by: r.from()})
	}
	return t.schedule(tasks)
}

// covering returns the lifetime whose span has at strictly inside it.
func covering(lasting []*lifetime, at time.Duration) *lifetime {
	i := sort.Search(len(lasting), func(i int) bool { return lasting[i].until() > at })
	if i < len(lasting) && lasting[i].from() < at {
		return lasting[i]
	}
	return nil
}

// role also orders the tasks that fall due at one instant: a lasting lifetime must be the last thing to happen then.
type role uint8

const (
	briefLifetime role = iota
	removal
	miss
	lastingLifetime
)

// task is something that must take effect at one instant in [from, by].
type task struct {
	role     role
	from, by time.Duration
	event    *event
	lifetime *lifetime
}

// schedule does every task as late as it can, which is never worse: a later delete hides more puts and serves more
// misses. When a miss falls due, it spends the available delete that would fall due first.
func (t *timeline) schedule(tasks []task) *Violation {
	slices.SortStableFunc(tasks, func(a, b task) int { return cmp.Or(cmp.Compare(a.by, b.by), cmp.Compare(a.role, b.role)) })
	var removals []int // indexes of the deletes that have not begun, by their start
	for i, k := range tasks {
		if k.role == removal {
			removals = append(removals, i)
		}
	}
	slices.SortStableFunc(removals, func(a, b int) int { return cmp.Compare(tasks[a].from, tasks[b].from) })

	var (
		available []int    // indexes of the deletes that have begun and are not spent, in order
		holder    *task    // the put that is in place, or nil
		lastWrite = -never // a brief lifetime that began by then was hidden behind that write
		lastEmpty = -never // while there is a holder: a miss that began by then was served
	)
	for i := range tasks {
		k := &tasks[i]
		for ; len(removals) > 0 && tasks[removals[0]].from <= k.by; removals = removals[1:] {
			at, _ := slices.BinarySearch(available, removals[0])
			available = slices.Insert(available, at, removals[0])
		}
		switch {
		case k.role == lastingLifetime, k.role == briefLifetime && k.from > lastWrite:
			if holder == nil {
				lastEmpty = k.by
			}
			holder, lastWrite = k, k.by
		case k.role == removal && len(available) > 0 && available[0] == i:
			available, holder, lastWrite = available[1:], nil, k.by
		case k.role == miss && holder != nil && k.from > lastEmpty:
			if len(available) == 0 && k.event.writes() {
				return t.violation(WrongCondition, "a write was let through as if there were no file", holder.lifetime.put, holder.event, k.event)
			}
			if len(available) == 0 {
				return t.violation(LostWrite, "a file is gone, and no delete accounts for it",
					holder.lifetime.put, holder.event, holder.lifetime.last, k.event)
			}
			available, holder, lastWrite = available[1:], nil, k.by
		}
	}
	return nil
}
