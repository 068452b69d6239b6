package mirror

import (
	"context"
	"fmt"
	"strings"
)

// A state that has gone back with its cluster has a point that the cluster has too.
// The sign that is left is a stranger: a file of the destination that this state has neither noted nor sent.

var errStranger = fmt.Errorf("%w: this state has not written this copy: restore it if the state has gone back with the source, "+
	"or run once with --accept-loss if something else has written it", errKept)

// sent is where the state has the copies that it has let appear and not yet noted.
// From has a copy's ETag and size, and To is the file that it was to replace.
func (p place) sent() place { return place{p.bucket + "/sent", p.born} }

// noteSent must come before a copy can appear, so that a run which is cut short leaves no stranger.
func (b *job) noteSent(p pair, sent look) error {
	if !b.From.datesRise {
		return nil
	}
	return b.memory.remember(b.sent(), p.key, note{From: sent, To: p.to})
}

// isStranger reports whether the destination's file may be of a run that the state has forgotten.
func (b *job) isStranger(ctx context.Context, p pair, known *note) (bool, error) {
	// Other stores may move a file's date.
	isListed := func(l look) bool { return l == p.to || !b.To.isBaton && l.hasBytesOf(p.to) }
	if !b.From.datesRise || b.AcceptLoss || !p.to.exists() || known != nil && isListed(known.To) {
		return false, nil
	}
	sent, err := b.memory.recall(b.sent(), p.key)
	switch {
	case err != nil || sent == nil:
		return true, err
	case isListed(sent.To) || sent.From.hasBytesOf(p.to):
		return false, nil
	case sent.From.Size != p.to.Size:
		return true, nil
	}
	// Only the size is left to go by if the store makes its ETags in another way.
	present, err := b.To.head(ctx, b.bucket, p.key)
	if err != nil {
		return true, fmt.Errorf("reading the destination: %w", err)
	}
	alike := md5ETag.MatchString(p.to.ETag) && strings.Contains(p.to.ETag, "-") == strings.Contains(sent.From.ETag, "-")
	return b.To.isBaton || alike && !present.encrypted, nil
}
