package connlimit

import (
	"bytes"
	"log"

	"golang.org/x/time/rate"
)

// handshakeLines is how many failed TLS handshakes are logged at once. After that it is one a second.
const handshakeLines = 10

// sparingLog passes on net/http's lines, but few of those that any stranger can cause.
type sparingLog struct {
	to         *log.Logger
	handshakes *rate.Limiter
}

func spare(to *log.Logger) *log.Logger {
	if to == nil {
		to = log.Default()
	}
	return log.New(sparingLog{to, rate.NewLimiter(1, handshakeLines)}, "", 0)
}

func (l sparingLog) Write(line []byte) (int, error) {
	if !bytes.HasPrefix(line, []byte("http: TLS handshake error")) || l.handshakes.Allow() {
		l.to.Print(string(line))
	}
	return len(line), nil
}
