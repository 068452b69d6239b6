package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
)

// RestoreLost writes those of the files again that are still lost, if the source has the very version that was.
func (m *Mirror) RestoreLost(ctx context.Context, files []api.File) (*Result, error) {
	return m.run(ctx, func(ctx context.Context) error {
		for _, file := range files {
			if ctx.Err() == nil && (m.Bucket == "" || m.Bucket == file.Bucket) {
				m.start(ctx, file, func() (outcome, error) { return m.restoreLost(ctx, file) })
			}
		}
		return nil
	})
}

func (m *Mirror) restoreLost(ctx context.Context, file api.File) (outcome, error) {
	lost, err := m.lostVersion(ctx, file)
	if err != nil || !lost.exists() {
		return unchanged, err
	}
	backup, err := m.From.head(ctx, file.Bucket, file.Key)
	switch {
	case err != nil:
		return gone, fmt.Errorf("reading: %w", err)
	case !backup.exists():
		return gone, errors.New("the source lacks this file")
	case !backup.hasBytesOf(lost.look):
		return gone, errors.New("the source has another version than the one that is lost: copy it yourself if you want it")
	}
	// The bytes come from the backup. The headers were not lost, and may be newer.
	t := transfer{Mirror: m, bucket: file.Bucket, key: file.Key, ifMatch: new(`"` + lost.ETag + `"`), source: backup}
	t.source.headers, t.forParts = lost.headers, []func(*s3.Options){restoreStep(extension.RestoreLost)}
	for try := 1; try == 1 || errors.Is(err, errAgain) && try <= tries; try++ {
		_, err = t.run(ctx, lost.ETag)
	}
	if status := statusOf(err); status == http.StatusPreconditionFailed || status == http.StatusNotFound {
		// Only a look at the file tells whether it was saved again or deleted, or whether the upload has failed.
		if still, lookErr := m.lostVersion(ctx, file); lookErr == nil && !still.exists() {
			return unchanged, nil
		}
	}
	return copied, err
}

// lostVersion returns the destination's file if its bytes are lost, and else zero.
func (m *Mirror) lostVersion(ctx context.Context, file api.File) (version, error) {
	present, err := m.To.head(ctx, file.Bucket, file.Key)
	if err != nil || !present.exists() {
		return version{}, err
	}
	answer, err := m.To.GetObject(ctx, &s3.GetObjectInput{Bucket: &file.Bucket, Key: &file.Key})
	if err == nil {
		defer answer.Body.Close()
		_, err = io.Copy(io.Discard, answer.Body)
	}
	switch {
	case isLost(err):
		return present, nil
	case err != nil && statusOf(err) != http.StatusNotFound:
		return version{}, fmt.Errorf("reading the destination: %w", err)
	}
	return version{}, nil
}
