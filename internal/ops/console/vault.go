package console

import (
	"context"
	"time"

	"baton.example/baton/internal/ops/backup"
)

const (
	// A look at the vault reads one object for each snapshot, from a store that may charge for requests.
	vaultEvery, vaultRetryAfter = 5 * time.Minute, 30 * time.Second
	vaultPatience               = 2 * time.Minute
)

// vaultState is the last look at the vault that succeeded, and the problem of a later look.
type vaultState struct {
	*backup.Freshness
	Problem string `json:"problem,omitempty"`
}

func (c *Console) lookAtVault(ctx context.Context) (rest time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, vaultPatience)
	defer cancel()
	list, err := c.Snapshots(ctx)
	c.watcher.mu.Lock()
	defer c.watcher.mu.Unlock()
	if err != nil {
		c.watcher.vault.Problem = err.Error()
		return vaultRetryAfter
	}
	c.watcher.vault = vaultState{Freshness: new(backup.FreshnessOf(list))}
	return vaultEvery
}
