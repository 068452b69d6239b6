//go:build awscli

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"baton.example/baton/internal/ops/local"
)

var (
	gatewayLaps = flag.Int("gateway-laps", 1, "how often TestStockClientsNoticeNoFaultBehindAGateway has each fault")
	gatewayTLS  = flag.Bool("gateway-tls", true, "whether that test uses TLS, over which the SDKs send chunks")
)

// looper is a stock client that works in rounds.
type looper struct {
	rounds atomic.Int64
	ended  atomic.Bool
	// longest has the longest wait of each call, in ms. It may be read once the client has ended.
	longest map[string]int
}

// runScript runs a script that prints a line of waits after each round, until the workplace's context ends.
func (l *looper) runScript(w *workplace, interpreter, file string) error {
	var problem bytes.Buffer
	cmd := w.command(interpreter, filepath.Join("clients", file), w.bucket)
	cmd.Stderr = &problem
	out, err := cmd.StdoutPipe()
	if err := errors.Join(err, cmd.Start()); err != nil {
		return err
	}
	for lines := json.NewDecoder(out); ; l.rounds.Add(1) {
		var waits map[string]float64
		if lines.Decode(&waits) != nil {
			return fmt.Errorf("%w: %s", cmd.Wait(), &problem)
		}
		for call, wait := range waits {
			l.longest[call] = max(l.longest[call], int(wait))
		}
	}
}

// cliSettings has one thread, since Python's ssl module now and then garbles the handshakes that two begin at once.
const cliSettings = "[default]\nmax_attempts = 1\ns3 =\n  max_concurrent_requests = 1\n"

// runCLI has the AWS CLI upload a file in parts, copy it and download it, again and again.
func (l *looper) runCLI(w *workplace) error {
	body, at := content(1, 17<<20), "s3://"+w.bucket
	in, out, settings := filepath.Join(w.home, "in"), filepath.Join(w.home, "out"), filepath.Join(w.home, ".aws")
	err := errors.Join(os.WriteFile(in, body, 0o600), os.Mkdir(settings, 0o700),
		os.WriteFile(filepath.Join(settings, "config"), []byte(cliSettings), 0o600))
	for step := 0; err == nil; step++ {
		places := []string{in, at + "/cli/a", at + "/cli/b", out}[step%3:]
		if err = w.run("aws", "s3", "cp", places[0], places[1]); err == nil && places[1] == out {
			if got, _ := os.ReadFile(out); !bytes.Equal(got, body) { // a missing file differs too
				err = errors.New("the file came back different")
			}
		}
		l.rounds.Add(1)
	}
	return err
}

// The AWS CLI, boto3 and the JavaScript SDK never retry, and an owner of their bucket suffers one fault after another.
// Each fault lasts until every client has made a whole round, so none has waited for the victim.
func TestStockClientsNoticeNoFaultBehindAGateway(t *testing.T) {
	share(t)
	links := &network{t: t}
	c := startCluster(t, local.Options{Servers: 5, Skew: forgetful().Skew, TLS: *gatewayTLS, Adjust: links.adopt})
	w := c.workplace("studio")
	ctx, stop := context.WithCancel(t.Context())
	w.ctx, w.c, w.endpoint = ctx, c.team("studio", "--write", w.bucket), c.Process(c.addGateway()).Endpoint
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()
	var loopers []*looper
	for name, run := range map[string]func(*looper) error{
		"boto3":      func(l *looper) error { return l.runScript(w, "python3", "rounds.py") },
		"javascript": func(l *looper) error { return l.runScript(w, "node", "rounds.js") },
		"aws-cli":    func(l *looper) error { return l.runCLI(w) },
	} {
		l := &looper{longest: map[string]int{}}
		loopers = append(loopers, l)
		working.Go(func() {
			defer l.ended.Store(true)
			err := run(l)
			if ctx.Err() == nil {
				t.Errorf("%s: %v", name, err)
			}
			c.logf("%s made %d rounds; its longest waits in ms: %v", name, l.rounds.Load(), l.longest)
		})
	}
	c.awaitWholeRounds(loopers)
	faults := []fault{paused, cutOff, killed, emptyDisk}
	for i := 0; i < len(faults)**gatewayLaps && !t.Failed(); i++ {
		owners := c.owners(w.bucket)
		victim := owners[i%len(owners)]
		c.logf("%s: %s", faults[i%len(faults)], victim)
		mend := c.inflict(faults[i%len(faults)], victim, links)
		c.awaitWholeRounds(loopers)
		mend()
		c.awaitComplete()
	}
	c.awaitWholeRounds(loopers)
}

// inflict begins a fault of the matrix, other than an old disk.
func (c *cluster) inflict(f fault, victim string, links *network) (mend func()) {
	if f == cutOff {
		return links.partition(&cut{victim: victim, pid: c.PID(victim), deaf: true, mute: true})
	}
	if f == paused {
		must(c.t, c.Pause(victim))
		return func() { must(c.t, c.Resume(victim)) }
	}
	c.kill(victim)
	if f == emptyDisk {
		c.wipe(victim)
	}
	return func() { c.restart(victim) }
}

// awaitWholeRounds waits until each client has begun and ended a round, or has failed.
func (c *cluster) awaitWholeRounds(loopers []*looper) {
	goals := make([]int64, len(loopers))
	for i, l := range loopers {
		goals[i] = l.rounds.Load() + 2
	}
	c.eventually(func() error {
		for i, l := range loopers {
			if l.rounds.Load() < goals[i] && !l.ended.Load() {
				return errors.New("a client is waiting")
			}
		}
		return nil
	})
}
