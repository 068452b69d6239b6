package rpc

// Limits bound the memory of a Client or a Server.
type Limits struct {
	// QueueBytes bounds what waits for one connection. An empty queue takes any frame.
	QueueBytes int64
	// HandledBytes bounds a Server's requests in progress, with the bytes that they fetch.
	HandledBytes int64
}

// The limits of a process that has plenty of memory, or few large frames.
const (
	queueBytes      = 64 << 20
	maxHandledBytes = 512 << 20
)

func defaultLimits() Limits { return Limits{QueueBytes: queueBytes, HandledBytes: maxHandledBytes} }
