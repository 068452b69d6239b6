package standby

import "time"

// leaseFor is how long a partition may go unsaved before another worker takes it. No rule's safety rests on it.
const leaseFor = 4 * time.Second

// lease is what one worker has seen of a partition.
type lease struct {
	worker string
	saves  uint64
	// changed is by the watcher's own clock.
	changed time.Time
}

type leases [partitions]lease

func (ls *leases) see(all [partitions]summary, now time.Time) {
	for part, s := range all {
		if l := &ls[part]; l.worker != s.Worker || l.saves != s.Saves {
			*l = lease{s.Worker, s.Saves, now}
		}
	}
}

// toTake returns every partition that nobody works on. If there is none, it returns one of a worker that has at least
// two more than this one, so that the workers' shares become even.
func (ls *leases) toTake(self string, running [partitions]bool, now time.Time) (free []int) {
	own, others := 0, map[string][]int{}
	for part, l := range ls {
		switch {
		case running[part]:
			own++
		case l.worker == "" || l.worker == self || now.Sub(l.changed) >= leaseFor:
			free = append(free, part)
		default:
			others[l.worker] = append(others[l.worker], part)
		}
	}
	var most []int
	for _, held := range others {
		if len(held) > len(most) {
			most = held
		}
	}
	if len(free) == 0 && len(most) >= own+2 {
		return most[:1]
	}
	return free
}
