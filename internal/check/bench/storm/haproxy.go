package storm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/ops/local"
)

// HAProxy is a running haproxy.
type HAProxy struct {
	URL  string
	PID  int
	Stop func()
}

// StartHAProxy runs haproxy on loopback, without TLS, in front of some endpoints. Its configuration is that of a file
// such as deploy/haproxy.cfg, with other addresses. It keeps that and its log in dir. Scripts are taken from beside the file.
func StartHAProxy(ctx context.Context, file, dir string, endpoints []string) (*HAProxy, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	port, release, err := local.FreePorts(1)
	if err != nil {
		return nil, err
	}
	defer release() // the port is then in use
	address := fmt.Sprint("127.0.0.1:", port)
	text = regexp.MustCompile(`(?m)^\s*bind .*`).ReplaceAll(text, []byte("bind "+address))
	text = bytes.ReplaceAll(text, []byte("/etc/haproxy"), []byte(strconv.Quote(filepath.Dir(file))))
	var servers []byte
	for i, endpoint := range endpoints {
		servers = fmt.Appendf(servers, "server s%d %s\n", i+1, endpoint[strings.LastIndex(endpoint, "/")+1:])
	}
	text = regexp.MustCompile(`(?m)(^\s*server .*\n)+`).ReplaceAllLiteral(text, servers)
	config := filepath.Join(dir, "haproxy.cfg")
	log, err := os.Create(filepath.Join(dir, "haproxy.log"))
	if err := errors.Join(err, os.WriteFile(config, text, 0o600)); err != nil {
		return nil, err
	}
	defer log.Close()
	if out, err := exec.Command("haproxy", "-c", "-f", config).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("checking %s: %w: %s", file, err, out)
	}
	haproxy := exec.Command("haproxy", "-db", "-f", config)
	haproxy.Stdout, haproxy.Stderr, haproxy.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := haproxy.Start(); err != nil {
		return nil, err
	}
	stop := func() { _ = haproxy.Process.Kill(); _ = haproxy.Wait() }
	if err := awaitPort(ctx, address); err != nil {
		stop()
		return nil, fmt.Errorf("haproxy is not listening: %w", err)
	}
	return &HAProxy{URL: "http://" + address, PID: haproxy.Process.Pid, Stop: stop}, nil
}

func awaitPort(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		conn, err := net.Dial("tcp", address)
		if err == nil {
			return conn.Close()
		}
		if !bench.Sleep(ctx, statusPoll) {
			return err
		}
	}
}
