package transport

import (
	"errors"
	"os"
	"time"

	"baton.example/baton/internal/proto/record"
)

// paceEvery is how often a transfer that has no room asks again.
const paceEvery = 20 * time.Millisecond

// Pacer slows a body down to its bucket's limit. To the rest of this package, that looks like a slow client.
type Pacer interface {
	// Room returns how many bytes may move now.
	Room() int64
	Moved(bytes int64)
}

// awaitRoom returns how many of some bytes may move. The deadline may be zero.
func (x *Exchange) awaitRoom(bytes int, deadline time.Time) (int, error) {
	for {
		if room := x.Pace.Room(); room > 0 {
			return int(min(room, int64(bytes))), nil
		}
		if !deadline.IsZero() && time.Until(deadline) < paceEvery {
			return 0, os.ErrDeadlineExceeded
		}
		select {
		case <-time.After(paceEvery):
		case <-x.R.Context().Done():
			return 0, x.R.Context().Err()
		}
	}
}

// awaitFirstRoom is for a body that is sent at once, and charged afterwards.
func (x *Exchange) awaitFirstRoom() (err error) {
	if x.Pace != nil {
		_, err = x.awaitRoom(1, time.Time{})
	}
	return err
}

// readPaced is Read for an exchange that has a Pacer.
func (x *Exchange) readPaced(p []byte) (int, error) {
	if x.Received == x.R.ContentLength {
		return x.read(p) // only the end is left
	}
	began := time.Now()
	room, err := x.awaitRoom(len(p), time.Time{})
	x.Watch.add(StepClient, time.Since(began))
	if err != nil {
		return 0, err
	}
	n, err := x.read(p[:room])
	x.Pace.Moved(int64(n))
	return n, err
}

// sendPaced is sendBy for a backlog that is paced.
func (b *backlog) sendPaced(deadline time.Time, p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		var n int
		if n, err = b.paced.awaitRoom(len(p)-sent, deadline); err == nil {
			n, err = b.send(deadline, p[sent:sent+n])
			b.paced.Pace.Moved(int64(n))
			sent += n
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			b.judgeAt = time.Time{} // the time was not the client's
		}
	}
	return sent, err
}

// mayMoveWholeBlobs is false if one would be a large step for the Pacer. A gateway reads a passed blob at full speed.
func (x *Exchange) mayMoveWholeBlobs() bool {
	const steps = 5
	return x.Pace == nil || x.Pace.Room()*steps >= record.MaxBlobSize
}

func (b *backlog) pacePass(size int64) {
	if b.paced != nil {
		_, _ = b.paced.awaitRoom(1, time.Time{}) // if the gateway has gone, its receipt fails
		b.paced.Pace.Moved(size)
	}
}
