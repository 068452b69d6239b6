package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

// RestoreLost writes those of the files again that are still lost, if the source has the very version that was.
func (m *Mirror) RestoreLost(ctx context.Context, files []api.File) (*Result, error) {
	return m.run(ctx, func(ctx context.Context) error {
		for _, file := range files {
			if ctx.Err() != nil || m.Bucket != "" && m.Bucket != file.Bucket {
				continue
			}
			m.files.Go(func() error {
				o, err := m.restoreLost(ctx, file)
				m.tally(ctx, file, o, err)
				return nil
			})
		}
		return nil
	})
}

func (m *Mirror) restoreLost(ctx context.Context, file api.File) (outcome, error) {
	lost, err := m.To.LostFile(ctx, file.Bucket, file.Key)
	if err != nil {
		return uncounted, fmt.Errorf("reading the destination: %w", err)
	}
	if !lost.Exists() {
		return unchanged, nil
	}
	if err := m.To.CheckKeepsOlder(ctx, file.Bucket); err != nil {
		return uncounted, err
	}
	// The bytes come from the vault. The headers were not lost, and may be newer.
	w := rights{}.confine(writeOf(file), lost)
	w.Header, w.Query = storedHeaders(lost), remote.ReplacingLost()
	t := transfer{Mirror: m, write: w, replaces: stampOf(lost), expected: lost.Look, onlyExpected: true}
	withChecksum := http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}
	t.checksum, err = m.To.Ask(ctx, remote.Call{Method: http.MethodHead, Bucket: file.Bucket, Key: file.Key, Header: withChecksum})
	switch {
	case remote.StatusOf(err) == http.StatusNotFound:
		return unchanged, nil
	case err != nil:
		return uncounted, fmt.Errorf("reading the destination: %w", err)
	case t.checksum.Get("Etag") != lost.Header.Get("Etag"): // a user has saved it again
		return unchanged, nil
	}
	after, err := t.run(ctx)
	switch {
	case errors.Is(err, errVanished):
		return uncounted, errors.New("the source lacks this file")
	case (isOvertaken(err) || errors.Is(err, errNotShown)) && !errors.Is(err, errUnread) && stampOf(after) != t.replaces:
		return unchanged, nil // a user has saved it again, or deleted it
	}
	return copied, err
}
