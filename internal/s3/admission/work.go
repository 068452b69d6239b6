package admission

import "baton.example/baton/internal/sys/turns"

// Work is counted in small reads, by the CPU that it takes in the whole cluster.
const (
	Read  turns.Work = 1
	Write turns.Work = 3
	// Key is one of a DeleteObjects.
	Key turns.Work = 1
	// RecordsPerRead is how many records of a listing cost as much as a read.
	RecordsPerRead = 32
	bytesPerRead   = 32 << 10

	// Stride is how much work a long call does between two turns.
	Stride turns.Work = 16
)

// OfBytes returns the work of moving some bytes of a file.
func OfBytes(n int64) turns.Work { return turns.Work(max(n, 0) / bytesPerRead) }
