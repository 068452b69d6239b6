package rpc

import "baton.example/baton/internal/sys/buffer"

// Limits bound the memory and the descriptors of a Client or a Server.
type Limits struct {
	// QueueBytes bounds what waits for one connection. A nearly empty queue takes any frame.
	QueueBytes int64
	// HandledBytes bounds a Server's requests in progress, with the bytes that they fetch.
	HandledBytes int64
	// Connections bounds those that a Server accepts. A Client that has more closes idle ones at its next tick.
	Connections int
	// Pool has the memory into which payloads are read. It may be nil.
	Pool *buffer.Pool
}

// The limits of a process that has plenty of memory, or few large frames.
const (
	queueBytes      = 64 << 20
	maxHandledBytes = 512 << 20
	maxConnections  = 1 << 16
)

func defaultLimits() Limits {
	return Limits{QueueBytes: queueBytes, HandledBytes: maxHandledBytes, Connections: maxConnections}
}
