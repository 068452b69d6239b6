package mirror

import (
	"context"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
)

// A cluster whose machines have all been put back to snapshots does not know of it, and has no salvage to tell of.
// The mirror's state is the witness: it has a point of a history that the cluster no longer has.

// historyOf is where the state keeps that point, for the cluster that gave it.
func historyOf(point string) place {
	cluster, _, _ := strings.Cut(point, "-")
	return place{cluster, -3}
}

// history returns the store's present point, which is empty if it is not Baton, and whether it has gone back from an earlier one.
func (s *Store) history(ctx context.Context, earlier string) (point string, wentBack bool, _ error) {
	var options []func(*s3.Options)
	if earlier != "" {
		options = append(options, withParam(extension.SinceParam, earlier))
	}
	page, err := s.ListBuckets(ctx, &s3.ListBucketsInput{MaxBuckets: aws.Int32(1)}, options...)
	if err != nil {
		return "", false, fmt.Errorf("listing the source's buckets: %w", err)
	}
	headers := rawHeaders(page.ResultMetadata)
	return headers.Get(extension.HistoryHeader), headers.Get(extension.WentBackHeader) != "", nil
}

// followHistory counts each time that the source has gone back as one of its salvages. No file may be under way.
func (m *Mirror) followHistory(ctx context.Context) error {
	point, _, err := m.From.history(ctx, "")
	if err != nil || point == "" {
		return err
	}
	at := historyOf(point)
	known, err := m.memory.recall(at, "")
	if err != nil {
		return err
	}
	next := note{Point: point}
	if known != nil {
		var wentBack bool
		if next.Point, wentBack, err = m.From.history(ctx, known.Point); err != nil {
			return err
		}
		if next.Point == "" { // an older server has answered
			next.Point = known.Point
		}
		next.Rollbacks = known.Rollbacks
		if wentBack {
			next.Rollbacks++
		}
	}
	m.From.rollbacks, m.From.datesRise = next.Rollbacks, true
	return m.memory.remember(at, "", next)
}
