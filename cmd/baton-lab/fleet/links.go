package fleet

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/bench"
)

// links is what one server's machine could send while all of them did.
type links struct{ BytesPerSecond float64 }

func linksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "links",
		Short: "Measure what the servers' machines can send each other. Run it on all of them while the cluster is down",
	}
	at := atFlag(cmd, "the `time` at which to begin, by which all must have started")
	duration := cmd.Flags().Duration("duration", 5*time.Second, "how long to send")
	return onMachine(cmd, func(cmd *cobra.Command, m *machine) error { return m.measureLinks(cmd.Context(), *at, *duration) })
}

func (m *machine) measureLinks(ctx context.Context, at time.Time, duration time.Duration) error {
	// What is sent in the first second only fills the buffers.
	from, until := at.Add(time.Second), at.Add(time.Second+duration)
	if !slices.Contains(m.Servers, m.host) || time.Now().After(at) {
		return errors.New("links runs on the servers' machines, and must start before --at")
	}
	address := func(host string) string { return net.JoinHostPort(host, strconv.Itoa(m.Port)) }
	listener, err := net.Listen("tcp", address(m.host))
	if err != nil {
		return err
	}
	defer listener.Close()
	go discardAll(listener)
	bench.Sleep(ctx, time.Until(at))
	var senders errgroup.Group
	var sent atomic.Int64
	for _, peer := range slices.DeleteFunc(distinct(m.Servers), func(host string) bool { return host == m.host }) {
		senders.Go(func() error {
			conn, err := (&net.Dialer{Deadline: until}).DialContext(ctx, "tcp", address(peer))
			if err != nil {
				return err
			}
			defer conn.Close()
			err = conn.SetDeadline(until)
			for block := make([]byte, 256<<10); err == nil && ctx.Err() == nil; {
				var n int
				n, err = conn.Write(block)
				if time.Now().After(from) {
					sent.Add(int64(n))
				}
			}
			if time.Until(until) < time.Second {
				return nil // the time is up, here or at the peer
			}
			return errors.Join(err, ctx.Err())
		})
	}
	if err := senders.Wait(); err != nil {
		return err
	}
	return writeJSON(m.file(linksFile), &links{float64(sent.Load()) / duration.Seconds()})
}

func discardAll(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			// The wrappers make Copy use this buffer, and not one of 8 KiB.
			_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, make([]byte, 256<<10))
		}()
	}
}
