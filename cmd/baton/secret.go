package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/control/ledger"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

const (
	acceptPatience = 3 * time.Second
	renewPatience  = 10 * time.Second
	renewRetry     = 250 * time.Millisecond
	rollOut        = "Copy %s to every machine, and restart the servers (with baton redeploy), the control members (one at a time) and the consoles.\n"
)

func secretCommand() *cobra.Command {
	return parent("secret", "Replace the cluster's secret and the root credentials", rotateCommand(), retireCommand())
}

// rotation is how far the replacing of a secret has come.
type rotation struct {
	SecretFile string `json:"secret_file"`
	// Behind are the processes that have yet to be restarted with that file, and Silent those that did not answer.
	Behind []string `json:"behind"`
	Silent []string `json:"silent"`
	// Exposed are the access keys that derive from a retired secret.
	Exposed []api.Key `json:"exposed_keys,omitempty"`
	// Opened are the control members whose directories a retired secret may still open, and those that cannot say.
	Opened []string `json:"opened,omitempty"`
	// OutOfUse are the disks whose key no start may have wrapped under the new secret.
	OutOfUse []string `json:"disks_out_of_use,omitempty"`
}

func rotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rotate",
		Short:   "Add a new secret to the secret file, beside the present one",
		Long:    "Run again, it adds no other, and names the processes that lack the new one.",
		Example: "  baton secret rotate",
		Args:    cobra.NoArgs,
	}
	return operateOn(cmd, func(c *connection, _ []string) (*rotation, error) {
		processes, err := c.processes()
		if err != nil {
			return nil, err
		}
		if len(c.secret.Active()) == 1 {
			next, err := c.secret.Extended()
			if err != nil {
				return nil, err
			}
			if err := c.replaceSecret(next); err != nil {
				return nil, err
			}
		}
		return c.lackingNewest(processes), nil
	}, func(w io.Writer, r *rotation) {
		if r.show(w, "Without the new secret") {
			fmt.Fprintf(w, rollOut, r.SecretFile)
		}
		fmt.Fprintln(w, "Once every process has the new secret, run baton secret retire.")
	})
}

func retireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "retire",
		Short:   "Retire the old secret in the secret file, and put the new root credentials in cluster.json",
		Long:    "It refuses while a process lacks the new secret, or does not answer. Run again, it names those that still accept the old one.",
		Example: "  baton secret retire",
		Args:    cobra.NoArgs,
	}
	return operateOn(cmd, func(c *connection, _ []string) (*rotation, error) {
		processes, err := c.processes()
		if err != nil {
			return nil, err
		}
		if len(c.secret.All()) == 1 {
			return nil, errors.New("the cluster has had only one secret: begin with baton secret rotate")
		}
		r := c.lackingNewest(processes)
		if len(r.Behind) > 0 {
			return nil, fmt.Errorf("%s would be locked out: restart them with the present %s first", strings.Join(r.Behind, ", "), r.SecretFile)
		}
		if len(r.Silent) > 0 && len(c.secret.Active()) > 1 {
			return nil, fmt.Errorf("%s may lack the new secret, and did not answer: start them with the present %s first, or drain a server that is gone", strings.Join(r.Silent, ", "), r.SecretFile)
		}
		if err := c.replaceSecret(c.secret.Narrowed()); err != nil {
			return nil, err
		}
		for _, old := range c.secret.Retired() {
			r.Behind = append(r.Behind, accepting(old, processes)...)
		}
		if len(r.Behind) == 0 {
			r.Opened = c.openedByRetired(cmd.Context())
		}
		r.Behind = slices.Compact(slices.Sorted(slices.Values(r.Behind)))
		if r.OutOfUse, err = disksOutOfUse(c.operator); err != nil {
			return nil, err
		}
		r.Exposed, err = c.withSecret().KeysOfRetiredSecrets()
		return r, err
	}, func(w io.Writer, r *rotation) {
		if r.show(w, "Still accepting a retired secret") {
			fmt.Fprintf(w, "Give the root's clients the new credentials in cluster.json.\n"+rollOut, r.SecretFile)
		}
		if len(r.Opened) > 0 {
			fmt.Fprintf(w, "Perhaps still opened by a retired secret, until every member and most servers run with working disks: %s.\n", strings.Join(r.Opened, ", "))
		}
		if len(r.OutOfUse) > 0 {
			fmt.Fprintf(w, "Out of use, and perhaps opened only by the retired secret, so keep its line: %s.\n",
				strings.Join(r.OutOfUse, ", "))
		}
		if len(r.Exposed) > 0 {
			fmt.Fprintf(w, "Access keys that derive from a retired secret: %d. They go on working. If it leaked, replace them; --json lists them.\n", len(r.Exposed))
		}
	})
}

// openedByRetired gives the members the time to discard what a retired secret opens, and names those that have not.
func (c *connection) openedByRetired(ctx context.Context) []string {
	network := rpc.NewClient(c.secret.TLS())
	defer network.Close()
	var members []string
	for _, p := range c.cluster.Controls {
		members = append(members, p.Address)
	}
	return unrenewed(ctx, network, members)
}

// unrenewed counts a member that cannot say, such as one whose disk hangs, among those that a retired secret may open.
func unrenewed(ctx context.Context, network wire.Network, members []string) []string {
	ctx, cancel := context.WithTimeout(ctx, renewPatience)
	defer cancel()
	for {
		calls := &lastCalls{Network: network}
		stale := ledger.AwaitRenewal(ctx, calls, members)
		left := slices.DeleteFunc(slices.Clone(members), func(m string) bool { return calls.succeeded(m) && !slices.Contains(stale, m) })
		if len(left) == 0 || ctx.Err() != nil {
			return left
		}
		time.Sleep(renewRetry)
	}
}

// lastCalls is a network that notes how the last call to each address has ended.
type lastCalls struct {
	wire.Network
	ok sync.Map
}

func (l *lastCalls) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	l.Network.Send(address, req, timeout, func(reply *wire.Reply, err error) {
		l.ok.Store(address, err == nil && reply.Status == wire.OK)
		done(reply, err)
	})
}

func (l *lastCalls) succeeded(address string) bool {
	ok, _ := l.ok.Load(address)
	return ok == true
}

func disksOutOfUse(operator *admin.Client) (disks []string, _ error) {
	status, err := operator.Status()
	if err != nil {
		return nil, err
	}
	for _, s := range status.Servers {
		for _, d := range s.Disks {
			if d.Problem != "" {
				disks = append(disks, d.Dir+" on "+s.Name)
			}
		}
	}
	return disks, nil
}

// show reports whether any process is behind.
func (r *rotation) show(w io.Writer, behind string) bool {
	if len(r.Silent) > 0 {
		fmt.Fprintf(w, "Not answering, and in need of the file before they return: %s.\n", strings.Join(r.Silent, ", "))
	}
	if len(r.Behind) == 0 {
		fmt.Fprintf(w, "%s: none.\n", behind)
		return false
	}
	fmt.Fprintf(w, "%s: %s.\n", behind, strings.Join(r.Behind, ", "))
	return true
}

func (c *connection) replaceSecret(next secret.Secret) error {
	if (admin.RestartShell{LockFile: c.cluster.SecretFile}).Running() {
		return errors.New("a redeploy's command is running: let it end, since it holds a lock on the secret file")
	}
	c.secret = next
	return local.ReplaceSecret(c.file, next)
}

// processes returns the control members and the servers that may be running.
func (c *connection) processes() ([]local.Process, error) {
	if err := c.needSecret(); err != nil {
		return nil, err
	}
	status, err := c.operator.Status()
	if err != nil {
		return nil, err
	}
	all := slices.Clone(c.cluster.Controls)
	for _, s := range status.Servers {
		if !s.Drained || s.Health != api.Down {
			all = append(all, local.Process{Name: s.Name, Address: s.Address})
		}
	}
	return all, nil
}

func (c *connection) lackingNewest(processes []local.Process) *rotation {
	r := &rotation{SecretFile: c.cluster.SecretFile, Behind: []string{}, Silent: []string{}}
	ready := accepting(c.secret.Newest(), processes)
	rest := slices.DeleteFunc(slices.Clone(processes), func(p local.Process) bool { return slices.Contains(ready, p.Name) })
	running := accepting(c.secret, rest)
	for _, p := range rest {
		if slices.Contains(running, p.Name) {
			r.Behind = append(r.Behind, p.Name)
		} else {
			r.Silent = append(r.Silent, p.Name)
		}
	}
	return r
}

// accepting names the processes that answer a holder of the secret.
func accepting(s secret.Secret, processes []local.Process) []string {
	return answering(s.TLS(), processes)
}

// hasNewestSecret reports whether a control member has no newer secret than the connection. No key derives from one before all have it.
func (c *connection) hasNewestSecret() bool {
	return len(answering(c.secret.StrictTLS(), c.cluster.Controls)) > 0
}

func answering(config *tls.Config, processes []local.Process) []string {
	network := rpc.NewClient(config)
	defer network.Close()
	names := make([]string, len(processes))
	var all sync.WaitGroup
	for i, p := range processes {
		all.Go(func() {
			if _, err := wire.Call(env.Real(0), network, p.Address, &wire.Request{Ping: &wire.Ping{}}, acceptPatience); err == nil {
				names[i] = p.Name
			}
		})
	}
	all.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
