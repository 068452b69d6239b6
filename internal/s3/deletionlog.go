package s3

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"log/slog"
	"net/http"
)

// deleting runs and logs a deletion. It refuses one whose line might be dropped.
func (q *request) deleting(file string, deletion func() error) error {
	if err := q.refuseUnlogged(); err != nil {
		return err
	}
	err := deletion()
	q.logDeletion(file, err)
	return err
}

// logDeletion records who has deleted a file, or the request's bucket if file is empty. These lines have no limit on their rate.
// A file is named by a hash, because a log outlives the erasing of its name.
func (q *request) logDeletion(file string, outcome error) {
	message := "deleted"
	if outcome != nil {
		if q.explain(outcome).status < http.StatusInternalServerError {
			return
		}
		message = "perhaps deleted"
	}
	accessKey := "root"
	if q.access != q.root.access {
		accessKey = q.access.ID.String()
	}
	facts := []slog.Attr{slog.String("bucket", q.bucket)}
	if file != "" {
		sum := sha256.Sum256([]byte(file))
		facts = append(facts, slog.String("file_sha256", hex.EncodeToString(sum[:8])))
	}
	q.Log.LogAttrs(context.Background(), slog.LevelInfo, message, append(facts, slog.String("access_key", accessKey),
		slog.String("key_name", q.access.Name), slog.String("client", q.sender.Client.String()), slog.String("request_id", q.trace.id()))...)
}

func (q *request) refuseUnlogged() error {
	if q.LogCrowded != nil && q.LogCrowded() {
		return &apiError{http.StatusServiceUnavailable, "SlowDown",
			"The server's log is not being read, and every deletion must be logged. Nothing has changed; try again."}
	}
	return nil
}
