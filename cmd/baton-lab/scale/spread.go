package scale

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const spreadTimeout = 30 * time.Second

func spreadCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "spread", Short: "Time how long a config change takes to reach every server that is up", Args: cobra.NoArgs}
	routes := cmd.Flags().Int("routes", 0, "the change is a plan for this many routes, which is then cancelled; 0 creates a bucket")
	repeats := cmd.Flags().Int("repeats", 5, "how many changes")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := connect(cmd)
		if err != nil {
			return err
		}
		defer c.close()
		_, _ = fmt.Fprintln(cmd.OutOrStdout(), bench.WaitsHeading)
		for range *repeats {
			before, err := c.admin.Status()
			if err == nil {
				// This opens the connections, so that the handshakes are not timed.
				_, err = c.awaitEverywhere(before.Servers, before.Version, time.Now())
			}
			if err != nil {
				return err
			}
			waits, err := c.timeChange(cmd, before.Servers, *routes)
			if err != nil {
				return err
			}
			_, _ = fmt.Fprintln(cmd.OutOrStdout(), bench.SummarizeWaits(waits).Row("order to applied"))
			time.Sleep(time.Second)
		}
		return nil
	}
	return cmd
}

// timeChange returns an upper bound, for each server, on the time from the order until it had synced and applied the change.
func (c *cluster) timeChange(cmd *cobra.Command, servers []api.Server, routes int) (_ []time.Duration, err error) {
	began := time.Now()
	if routes == 0 {
		_, err = c.send(cmd, http.MethodPut, fmt.Sprintf("spread-%016x", rand.Uint64()))
	} else {
		var moved *api.Moved
		if moved, err = c.admin.Move(api.Move{Routes: routes, In: time.Hour}); err == nil {
			defer func() {
				_, cancelErr := c.admin.Cancel(moved.Plan)
				err = errors.Join(err, cancelErr)
			}()
		}
	}
	if err != nil {
		return nil, err
	}
	latest, err := c.plane.Call(&wire.Request{Latest: &wire.Latest{}}, spreadTimeout, spreadTimeout)
	if err != nil {
		return nil, err
	}
	return c.awaitEverywhere(servers, latest.Version, began)
}

// awaitEverywhere holds a watch open on each server. The watch has no hash, so the answer is only the server's version.
func (c *cluster) awaitEverywhere(servers []api.Server, v config.Version, began time.Time) ([]time.Duration, error) {
	var group errgroup.Group
	arrived := make(chan time.Duration, len(servers))
	for _, s := range servers {
		if s.Health != api.Up {
			continue
		}
		group.Go(func() error {
			for ; time.Since(began) < spreadTimeout; time.Sleep(10 * time.Millisecond) {
				watch := &wire.Request{Watch: &wire.Watch{Have: v - 1, Wait: time.Second}}
				if reply, err := wire.Call(env.Real(0), c.network, s.Address, watch, spreadTimeout); err == nil && reply.Version >= v {
					arrived <- time.Since(began)
					return nil
				}
			}
			return fmt.Errorf("config %d did not reach %s", v, s.Name)
		})
	}
	err := group.Wait()
	close(arrived)
	var waits []time.Duration
	for wait := range arrived {
		waits = append(waits, wait)
	}
	return waits, err
}
