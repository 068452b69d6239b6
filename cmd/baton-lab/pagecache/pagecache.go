// Package pagecache makes reads come from the disk, as they do in a fleet that holds far more than its memory.
package pagecache

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"baton.example/baton/internal/check/bench"
)

// Often is a pause between evictions that suits a load which reads the same few files again and again.
const Often = 20 * time.Millisecond

const evictAbove = 1 << 20 // bytes; smaller files stay in the page cache

// KeepEvicting evicts the large files under dir until ctx ends. It ignores errors, because files come and go.
func KeepEvicting(ctx context.Context, dir string, pause time.Duration) {
	for bench.Sleep(ctx, pause) {
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() > evictAbove {
				_ = Evict(path)
			}
			return nil
		})
	}
}
