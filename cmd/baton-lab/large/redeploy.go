package large

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func (r *run) redeploy(ctx context.Context) (string, error) {
	began := time.Now()
	limited, cancel := context.WithTimeout(ctx, r.limit)
	defer cancel()
	steps := &redeploySteps{waits: map[string]time.Duration{}, since: began}
	done, err := r.operator.Redeploy(limited, admin.Redeploy{Timeout: r.limit, Progress: steps.note, Restart: func(t api.Turn) error {
		return errors.Join(r.cluster.Terminate(t.Name), r.cluster.Restart(t.Name))
	}})
	if err != nil {
		_, abortErr := r.operator.AbortRedeploy(ctx)
		return fmt.Sprintf("NOT done after %.0f s (%v), %s", time.Since(began).Seconds(), err, steps), abortErr
	}
	return fmt.Sprintf("%d servers in %.1f s, %s, %s", len(done.Restarted), done.Seconds, r.await(ctx, began), steps), nil
}

// redeploySteps adds up what a redeploy says that it waits for.
type redeploySteps struct {
	batches  []int
	stopping int
	waits    map[string]time.Duration
	waiting  string
	since    time.Time
}

var (
	serverNames = regexp.MustCompile(`s[0-9]+(, s[0-9]+)*`)
	details     = regexp.MustCompile(` \(.*`)
)

func (s *redeploySteps) note(state *api.RedeployState) {
	stopping, now := state.Count(config.Stopping), time.Now()
	if s.stopping == 0 && stopping > 0 {
		s.batches = append(s.batches, stopping)
	}
	s.waits[s.waiting] += now.Sub(s.since)
	s.stopping, s.since = stopping, now
	s.waiting = serverNames.ReplaceAllString(details.ReplaceAllString(state.Waiting, ""), "servers")
}

func (s *redeploySteps) String() string {
	said := fmt.Sprint("in batches of ", s.batches)
	for _, what := range slices.SortedFunc(maps.Keys(s.waits), func(a, b string) int { return cmp.Compare(s.waits[b], s.waits[a]) }) {
		if what != "" {
			said += fmt.Sprintf("\n          %.1f s for %s", s.waits[what].Seconds(), what)
		}
	}
	return said
}
