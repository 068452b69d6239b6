// Package deletionlog writes the lines that say who has deleted what. No log level and no limit on rates omits one.
package deletionlog

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"log/slog"
	"time"
)

// Deletion is of a bucket, of a file, or of one version of a file.
type Deletion struct {
	Bucket, File, Version string
	// InDoubt says that it may not have taken effect.
	InDoubt bool
}

// Write logs a deletion, and by whom it is. A file is named by a hash, because a log outlives the erasing of its name.
func Write(log *slog.Logger, d Deletion, by ...slog.Attr) {
	message, facts := "deleted", []slog.Attr{slog.String("bucket", d.Bucket)}
	if d.InDoubt {
		message = "perhaps deleted"
	}
	if d.File != "" {
		sum := sha256.Sum256([]byte(d.File))
		facts = append(facts, slog.String("file_sha256", hex.EncodeToString(sum[:8])))
	}
	if d.Version != "" {
		facts = append(facts, slog.String("version_id", d.Version))
	}
	Always(log, message, append(facts, by...)...)
}

// Always logs a line of the level Info, whatever the log's least level is.
func Always(log *slog.Logger, message string, facts ...slog.Attr) {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	line.AddAttrs(facts...)
	_ = log.Handler().Handle(context.Background(), line) // the log's writer counts what it drops
}
