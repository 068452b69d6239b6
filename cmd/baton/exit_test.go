package main

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// The parent keeps the child's sockets open after it has gone, as a thread that waits for a hung disk does.
func TestAnExitClosesPortsThatOutliveIt(t *testing.T) {
	if os.Getenv("BATON_TEST_EXIT") != "" {
		exitAtOnce()
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	defer client.Close()
	accepted, err := listener.AcceptTCP()
	check(err)
	defer accepted.Close()

	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "BATON_TEST_EXIT=1")
	for _, socket := range []interface{ File() (*os.File, error) }{listener, accepted} {
		f, err := socket.File()
		check(err)
		defer f.Close()
		child.ExtraFiles = append(child.ExtraFiles, f)
	}
	err = child.Run()
	if child.ProcessState.ExitCode() != 1 {
		t.Fatalf("the child ended with %v", err)
	}
	if _, err := net.Dial("tcp", listener.Addr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("a new connection got %v", err)
	}
	check(client.SetDeadline(time.Now().Add(time.Minute)))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("an open connection got %v", err)
	}
}
