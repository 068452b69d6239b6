package ledger

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap/zapcore"

	"baton.example/baton/internal/sys/durable"
)

// etcd cannot be stopped once one of its writes has failed. So a member whose disk is full begins again as after a crash,
// and stays out of the control plane until there is room.

const (
	roomPoll = time.Second
	// spareRoom is for etcd's database and the next changes, so that a member that returns does not fail again at once.
	spareRoom = 16 << 20
)

// IsFull reports whether a write failed for lack of room. It goes by the text, since etcd does not wrap every error.
func IsFull(err error) bool {
	return err != nil && (strings.Contains(err.Error(), syscall.ENOSPC.Error()) || strings.Contains(err.Error(), syscall.EDQUOT.Error()))
}

// AwaitRoom returns once a member's directory has room for it to run, or ctx has ended. It pauses first, since a quota
// does not show in the free space.
func AwaitRoom(ctx context.Context, dir string, log *slog.Logger) error {
	claim, err := durable.Claim(dir)
	if err != nil {
		return err
	}
	defer claim.Close()
	if err := os.RemoveAll(etcdDir(dir)); err != nil {
		return err
	}
	// etcd allocates two segments of its log as it starts, and the archive is replaced by way of a copy.
	needed := 2*wal.SegmentSizeBytes + spareRoom
	if info, err := os.Stat(archivePath(dir)); err == nil {
		needed += info.Size()
	}
	log.Error("the disk is full, and this member stays out of the control plane until it has room",
		"dir", dir, "needed", humanize.IBytes(uint64(needed)))
	for sleep(ctx, roomPoll) {
		var s syscall.Statfs_t
		if err := syscall.Statfs(dir, &s); err != nil || int64(s.Bavail)*s.Frsize >= needed {
			return err
		}
	}
	return nil
}

func etcdDir(dir string) string     { return filepath.Join(dir, "etcd") }
func archivePath(dir string) string { return filepath.Join(dir, "config") }

// fullHook sees the log line with which etcd is about to end the process.
type fullHook struct {
	full      func(error)
	otherwise zapcore.CheckWriteAction
}

func (h fullHook) OnWrite(line *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, f := range fields {
		if err, _ := f.Interface.(error); IsFull(err) && h.full != nil {
			h.full(err)
		}
	}
	h.otherwise.OnWrite(line, fields)
}
