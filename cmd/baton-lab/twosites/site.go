package twosites

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
)

func command(ctx context.Context, prefix []string, args ...string) *exec.Cmd {
	all := slices.Concat(prefix, args)
	return exec.CommandContext(ctx, all[0], all[1:]...)
}

// pinned is the prefix of a command that runs on some cores, or on any if none are named.
func pinned(cores string) []string {
	if cores == "" {
		return nil
	}
	return []string{"taskset", "--cpu-list", cores}
}

func output(cmd *exec.Cmd) ([]byte, error) {
	var log bytes.Buffer
	cmd.Stderr = &log
	out, err := cmd.Output()
	if err != nil {
		lines := strings.Split(strings.TrimSpace(log.String()), "\n")
		return out, fmt.Errorf("%w: %s", err, lines[len(lines)-1])
	}
	return out, nil
}

// kill does nothing to a process that has ended.
func kill(cmd *exec.Cmd) {
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
}

type site struct {
	*local.Running
	// prefix puts a command in the site's namespace, and on its cores.
	prefix []string
	// client is served only by a primary, and inside whatever the site's role.
	client, inside *remote.Store
}

func (t *trial) startSite(ctx context.Context, name, host string, prefix []string) (*site, error) {
	onHost := strings.NewReplacer("127.0.0.1", host).Replace
	running, err := local.Start(ctx, local.Options{
		Binary: t.program, Dir: filepath.Join(t.dir, name), Servers: t.servers, Port: local.DefaultPort,
		Skew: t.storm.Skew, Settings: t.settings,
		Adjust: func(p *local.Process) {
			p.Endpoint, p.Address, p.Monitor = onHost(p.Endpoint), onHost(p.Address), onHost(p.Monitor)
			for i, word := range p.Command {
				p.Command[i] = onHost(word)
			}
			p.Command = slices.Concat(prefix, p.Command)
		},
	})
	if err != nil {
		return nil, err
	}
	s := &site{Running: running, prefix: prefix}
	if s.client, err = remote.New(running.Cluster); err == nil {
		s.inside, err = remote.New(running.Cluster)
	}
	if err != nil {
		running.Stop()
		return nil, err
	}
	s.inside.Worker = true
	return s, nil
}

// list returns every file of some buckets, by BUCKET/KEY.
func (s *site) list(ctx context.Context, buckets []string) (map[string]remote.Look, error) {
	const listers = 64
	var mu sync.Mutex
	files := map[string]remote.Look{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listers)
	for _, bucket := range buckets {
		group.Go(func() error {
			for page, err := range s.inside.Pages(ctx, remote.Listing{Bucket: bucket}) {
				if err != nil {
					return err
				}
				mu.Lock()
				for _, f := range page {
					files[bucket+"/"+f.Key] = f.Look
				}
				mu.Unlock()
			}
			return nil
		})
	}
	return files, group.Wait()
}
