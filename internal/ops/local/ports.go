package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// FreePorts draws from below the ports that the kernel gives to outgoing connections, in whole blocks.
// Some machines start those at 16384.
const (
	firstFreePort = 10000
	blockPorts    = 64
	blocks        = 99
	drawAttempts  = 200
)

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func checkFree(first, count int) error {
	// A child that is forked meanwhile would inherit the listener, and keep its port until it calls exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for port := first; port < first+count; port++ {
		l, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return fmt.Errorf("ports %d to %d must be free: %w", first, first+count-1, err)
		}
		_ = l.Close()
	}
	return nil
}

// FreePorts returns the first of count free loopback TCP ports. No other caller, in any process, gets them until
// release is called, even while nothing listens on them: the UDP port at the start of each block serves as its lock.
func FreePorts(count int) (first int, release func(), err error) {
	need := (count + blockPorts - 1) / blockPorts
	if need < 1 || need > blocks {
		return 0, nil, errors.New("no range has that many ports")
	}
	for range drawAttempts {
		first = firstFreePort + blockPorts*rand.IntN(blocks-need+1)
		if release, err = lockBlocks(first, need); err == nil {
			if err = checkFree(first, count); err == nil {
				return first, release, nil
			}
		}
		release()
	}
	return 0, nil, fmt.Errorf("found no %d free ports in a row: %w", count, err)
}

// lockBlocks returns a release even with an error.
func lockBlocks(first, count int) (release func(), err error) {
	var locks []net.PacketConn
	for i := 0; i < count && err == nil; i++ {
		var lock net.PacketConn
		if lock, err = net.ListenPacket("udp", loopback(first+i*blockPorts)); err == nil {
			locks = append(locks, lock)
		}
	}
	return func() {
		for _, lock := range locks {
			_ = lock.Close()
		}
	}, err
}
