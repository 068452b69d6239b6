// Package memory sizes a server's caches and buffers from one figure: the memory that the process may use.
package memory

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// Ample is the limit from which every cache and buffer has its full size. Below it they shrink in proportion.
	// Above it only the caches of files and of the indexes grow.
	Ample = 8 << 30
	// Least is the limit below which nothing shrinks further.
	Least = 128 << 20
	// goShare is the part of a cgroup or a machine that Go may fill. The rest is for the program's code, sockets, the
	// page cache, and Pebble, which allocates outside Go's heap when it is built with cgo.
	goShare = 0.8
)

// Limit returns the memory that the process may use, and makes the garbage collector keep to it.
// That is GOMEMLIMIT if it is set, or else most of the cgroup's limit or of the machine's memory, whichever is less.
func Limit() (int64, error) {
	limit, err := memlimit.Set(memlimit.WithRatio(goShare), memlimit.WithProvider(lesser(memlimit.FromCgroup, memlimit.FromSystem)))
	if err != nil {
		return 0, fmt.Errorf("finding out how much memory there is: %w", err)
	}
	return limit, nil
}

func lesser(cgroup, machine memlimit.Provider) memlimit.Provider {
	return func() (uint64, error) {
		total, err := machine()
		if limit, unlimited := cgroup(); unlimited == nil && (err != nil || limit < total) {
			return limit, nil
		}
		return total, err
	}
}

// Plan is the size of each cache and buffer, in bytes. Together they come to under half of the limit.
// The other half is for connections, the config, and garbage.
type Plan struct {
	ChunkCache int64 // the files that are read most
	SpareCache int64 // more of those files, while the machine can spare it; the page cache needs room too
	IndexCache int64 // Pebble's blocks and memtables
	RowCache   int64 // the rows of recently used keys; the end of the change log takes a quarter as much again
	LaneQueue  int64 // file bytes on their way to each of the store's logs
	Bodies     int64 // of uploads, and again of downloads
	Pushes     int64 // that gateways have made to this holder
	PeerQueue  int64 // frames waiting for one connection to another server
	PeerCalls  int64 // other servers' requests in progress, with the bytes that they fetch
	PieceQueue int64 // pieces on their way to all the disks together
	Repair     int64 // pieces that repair is fetching; the ids of recent drops take a fifth as much again
	// IdleBuffers is the memory that file bytes have left, and that waits for the next ones.
	// It counts as live, so it earns garbage as HeapFloor does.
	IdleBuffers int64
	// PieceIndexCache is IndexCache for the piece store's indexes together.
	PieceIndexCache int64
	// GatewayBodies is what a gateway keeps of uploads and downloads. It has none of the buffers above.
	GatewayBodies int64
	// GatewayConnections is how many clients a gateway may have. A slow one takes about 150 KiB.
	GatewayConnections int64
	// HeapFloor is an untouched block that counts as live, so that a small heap is not collected many times a second.
	HeapFloor int64
	// Connections is how many clients there may be.
	Connections int64
}

// connectionBytes is about what a slow transfer takes: goroutines' stacks, net/http's buffers and one for the spool.
const connectionBytes = 40 << 10

// PlanFor divides a limit. A queue always has room for several chunks.
func PlanFor(limit int64) Plan {
	spare := max(limit-Ample, 0)
	limit = min(max(limit, Least), Ample)
	return Plan{
		ChunkCache:         limit / 8,
		SpareCache:         spare / 3,
		IndexCache:         max(limit/32, 8<<20) + spare/32,
		RowCache:           limit / 128,
		LaneQueue:          max(limit/128, 8<<20),
		Bodies:             limit / 16,
		Pushes:             limit / 32,
		PeerQueue:          max(limit/128, 8<<20),
		PeerCalls:          max(limit/16, 32<<20),
		PieceQueue:         max(limit/64, 8<<20),
		Repair:             max(limit/128, 4<<20),
		PieceIndexCache:    max(limit/64, 8<<20) + spare/64,
		IdleBuffers:        max(limit/256, 8<<20),
		GatewayBodies:      limit / 8,
		GatewayConnections: min(limit/(256<<10), 8192),
		HeapFloor:          limit / 64,
		Connections:        min(limit/2/connectionBytes, 16384),
	}
}
