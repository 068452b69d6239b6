package memory

import (
	"errors"

	"github.com/prometheus/procfs"
)

// Machine is the memory of the whole machine, in bytes. Available includes the page cache.
type Machine struct{ Total, Available int64 }

// ReadMachine asks the kernel.
func ReadMachine() (Machine, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return Machine{}, err
	}
	info, err := proc.Meminfo()
	if err != nil {
		return Machine{}, err
	}
	if info.MemTotalBytes == nil || info.MemAvailableBytes == nil {
		return Machine{}, errors.New("/proc/meminfo does not say how much memory is available")
	}
	return Machine{int64(*info.MemTotalBytes), int64(*info.MemAvailableBytes)}, nil
}

// CacheBound returns the next bound for a cache of files that holds so many bytes.
//
// Several servers on one machine may each take all of its memory for their own. So the cache grows into SpareCache only
// while a quarter of the machine's memory is available, and shrinks while less than an eighth is.
// Each step covers a quarter of the distance, since the other servers step too.
func (p Plan) CacheBound(held int64, m Machine) int64 {
	surplus, lack := max(m.Available-m.Total/4, 0), max(m.Total/8-m.Available, 0)
	return min(max(held+(surplus-lack)/4, p.ChunkCache), p.ChunkCache+p.SpareCache)
}

// GCPercent returns by how much garbage may let the heap grow, while the cache of files holds so many bytes.
// That is half, since most of the heap is caches that cost nothing to mark. SpareCache earns no more garbage.
func (p Plan) GCPercent(held int64) int {
	const percent, usualHeap = 50, Ample / 4
	return int(max(percent*usualHeap/(usualHeap+max(held-p.ChunkCache, 0)), 1))
}
