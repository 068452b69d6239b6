package backup

import (
	"context"
	"slices"
	"sync"
)

// suspects are the chunks that --again has had copied anew. A run that overlaps with that one still names them, and
// may become the next base. So they are noted in the vault, and no later run reuses them.
type suspects struct {
	noted map[string]bool

	mu    sync.Mutex
	found []string // by this process
}

func (c *creation) loadSuspects(ctx context.Context) error {
	notes, err := c.vault.names(ctx, suspectsFolder)
	c.suspects.noted = map[string]bool{}
	for _, note := range notes {
		names, err := load[[]string](ctx, c.vault, object{Name: suspectsFolder + note})
		if err := c.doWithout(err); err != nil {
			return err
		}
		for _, name := range names {
			c.suspects.noted[name] = true
		}
	}
	return err
}

func (c *creation) saveSuspects(ctx context.Context) error {
	if len(c.suspects.found) == 0 {
		return nil
	}
	_, err := c.vault.save(ctx, suspectsFolder+string(c.writer), c.suspects.found, nil)
	return err
}

func (s *suspects) add(bucket string, entries []*entry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range entries {
		for c := range e.allChunks() {
			s.found = append(s.found, c.in(bucket).Name)
		}
	}
}

// sound returns the entries that have no noted chunk.
func (s *suspects) sound(bucket string, entries []*entry) []*entry {
	if len(s.noted) == 0 {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool {
		return slices.ContainsFunc(slices.Collect(e.allChunks()), func(c chunk) bool { return s.noted[c.in(bucket).Name] })
	})
}
