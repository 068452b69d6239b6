package twosites

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/bench"
)

// These addresses exist only in the two namespaces.
const (
	eastHost = "192.0.2.1"
	westHost = "192.0.2.2"
	sinkPort = ":8000"
)

// packetsInFlight bounds each direction of the link.
const packetsInFlight = 1 << 15

// relayCommand is the link. Its process also keeps west's namespace, and discards what is sent to sinkPort there.
// It delays IP packets and not streams, so handshakes and congestion windows cost what they do on a real link.
func relayCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "relay", Hidden: true, Args: cobra.NoArgs}
	delay := cmd.Flags().Duration("delay", 0, "each way")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		sink, err := net.Listen("tcp", sinkPort)
		if err != nil {
			return err
		}
		east, west, failed := os.NewFile(3, "east"), os.NewFile(4, "west"), make(chan error, 3)
		go func() { failed <- delayPackets(east, west, *delay) }()
		go func() { failed <- delayPackets(west, east, *delay) }()
		go func() { failed <- discardAll(sink) }()
		if err := os.Stdout.Close(); err != nil { // the parent waits for this
			return err
		}
		select {
		case err = <-failed:
		case <-cmd.Context().Done():
		}
		return err
	}
	return cmd
}

func delayPackets(from, to *os.File, delay time.Duration) error {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	queue := make(chan packet, packetsInFlight)
	defer close(queue)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.bytes) // a link may lose a packet
		}
	}()
	for buffer := make([]byte, 1<<16); ; {
		size, err := from.Read(buffer)
		if err != nil {
			return err
		}
		queue <- packet{append([]byte(nil), buffer[:size]...), time.Now().Add(delay)}
	}
}

func discardAll(sink net.Listener) error {
	for {
		conn, err := sink.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			_, _ = io.Copy(io.Discard, conn) // the sender notices a failure
		}()
	}
}

// link joins this process's namespace, which is east's, to a new one.
type link struct{ relay *exec.Cmd }

func startLink(ctx context.Context, o options) (*link, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	east, err := openTUN("east")
	if err != nil {
		return nil, err
	}
	defer east.Close()
	west, err := openTUN("west")
	if err != nil {
		return nil, err
	}
	defer west.Close()
	relay := command(ctx, pinned(o.westCores),
		"unshare", "--net", self, "standby", "relay", "--delay", (o.roundTrip / 2).String())
	relay.ExtraFiles, relay.Stderr = []*os.File{east, west}, os.Stderr
	started, err := relay.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := relay.Start(); err != nil {
		return nil, err
	}
	_, errStart := io.ReadAll(started)
	const script = `set -e
		ip link set dev west netns "$1"
		up='link set dev lo up\naddress add %s/24 dev %s\nlink set dev %s mtu %s txqueuelen 10000 up\n'
		printf "$up" "$3" east east "$2" | ip -batch -
		printf "$up" "$4" west west "$2" | nsenter --net --target "$1" ip -batch -`
	_, err = output(command(ctx, nil,
		"sh", "-c", script, "sh", strconv.Itoa(relay.Process.Pid), strconv.Itoa(o.mtu), eastHost, westHost))
	if err = errors.Join(errStart, err); err != nil {
		kill(relay)
		return nil, err
	}
	return &link{relay}, nil
}

// enterWest is the prefix of a command that runs in west's namespace.
func (l *link) enterWest() []string {
	return []string{"nsenter", "--net", "--target", strconv.Itoa(l.relay.Process.Pid)}
}

func (l *link) cut() error { return l.relay.Process.Signal(syscall.SIGSTOP) }

func (l *link) heal() error { return l.relay.Process.Signal(syscall.SIGCONT) }

// capacity returns the bytes a second that plain TCP streams carry to west.
func (l *link) capacity(ctx context.Context) (float64, error) {
	const streams, warmUp, span = 32, 2 * time.Second, 3 * time.Second
	var senders errgroup.Group
	var sent atomic.Int64
	var over atomic.Bool
	for range streams {
		senders.Go(func() error {
			conn, err := net.Dial("tcp", westHost+sinkPort)
			if err != nil {
				return err
			}
			for chunk := make([]byte, 1<<17); err == nil && !over.Load(); sent.Add(int64(len(chunk))) {
				_, err = conn.Write(chunk)
			}
			return errors.Join(err, conn.Close())
		})
	}
	bench.Sleep(ctx, warmUp)
	sent.Store(0)
	bench.Sleep(ctx, span)
	rate := float64(sent.Load()) / span.Seconds()
	over.Store(true)
	return rate, senders.Wait()
}
