package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server"
	"baton.example/baton/internal/server/host"
	"baton.example/baton/internal/server/identity"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/inodes"
	"baton.example/baton/internal/sys/tip"
)

// openRecords first checks that the directories are this server's, and that its secret opens them.
// Otherwise nothing is written to any.
func (f *serverFlags) openRecords(rt env.Runtime, self identity.Self, log *slog.Logger) (*records.Store, error) {
	if err := pieces.CheckDirs(f.dirs, records.Folder); err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	folders := []identity.Folder{peekFolder(filepath.Join(f.dirs[0], records.Folder))}
	for _, dir := range f.dirs {
		folder := peekFolder(pieces.FolderIn(dir))
		folder.Unused = pieces.IsUnused(folder.Path)
		folders = append(folders, folder)
	}
	if err := self.Check(folders); err != nil {
		return nil, err
	}
	for _, folder := range folders {
		if _, err := keyfile.Peek(pieces.PeekFile(folder.Path, keyfile.FileName), f.ring); err != nil {
			return nil, fmt.Errorf("%s: %w", folder.Path, err)
		}
	}
	st, err := host.OpenStore(rt, f.dirs[0], f.ring, f.plan, f.synced[f.dirs[0]], log)
	if err != nil {
		return nil, err
	}
	// A stale image's 0.4.0 creates plain stores before it finds that the cluster is too new for it.
	if st.Plain() && !f.ring.Plain && neverJoined(folders) && holdsNothing(st) {
		if err := st.Close(); err != nil {
			return nil, err
		}
		if err := emptyFolders(folders); err != nil {
			return nil, fmt.Errorf("replacing plain stores that were never used: %w", err)
		}
		return f.openRecords(rt, self, log)
	}
	if err := server.CheckStored(self, st, folders); err != nil {
		return nil, errors.Join(err, st.Close())
	}
	return st, nil
}

func peekFolder(path string) identity.Folder {
	return identity.Folder{Path: path, Content: pieces.PeekFile(path, identity.FileName)}
}

// openPieces leaves out a disk that does not work, and fails if none does.
func (f *serverFlags) openPieces(rt env.Runtime, log *slog.Logger, erasure *server.Erasure, st *records.Store) (*pieces.Store, error) {
	held, err := pieces.Open(pieces.Options{
		Runtime: rt, Log: log, EraseWithin: erasure.Within, KeepFree: func() int64 { return roomForRecords(st) },
		TipOf:  func(dir string) pieces.Tip { return tip.Open(pieces.FolderIn(dir), log) },
		Disks:  pieces.Directories{Paths: f.dirs, Ring: f.ring, IndexCache: f.plan.PieceIndexCache, Synced: f.synced}.Disks(),
		Tuning: pieces.Tuning{QueueBytes: max(f.plan.PieceQueue/int64(len(f.dirs)), 4*record.MaxBlobSize)},
	})
	if err != nil {
		return nil, err
	}
	for _, d := range held.Disks() {
		if d.Err == nil {
			go keepInodes(d.Name, log)
		}
	}
	return held, nil
}

// isBesideSecret reports whether a disk that is in use has the secret file too. Whoever takes that disk can read it.
func (f *serverFlags) isBesideSecret(held *pieces.Store) bool {
	var file, dir syscall.Stat_t
	mounts, _ := procfs.GetMounts() // without them, the files' own devices must do
	system := fileSystemOf(mounts, f.secretFile)
	return syscall.Stat(f.secretFile, &file) == nil && slices.ContainsFunc(held.Disks(), func(d pieces.DiskStatus) bool {
		return d.Err == nil && (syscall.Stat(d.Name, &dir) == nil && dir.Dev == file.Dev || system != "" && fileSystemOf(mounts, d.Name) == system)
	})
}

// fileSystemOf returns the device of the mount that has a path, or nothing. Unlike a file's, that is the same in each subvolume of a btrfs.
func fileSystemOf(mounts []*procfs.MountInfo, path string) (device string) {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	longest := 0
	for _, m := range mounts {
		point := strings.TrimSuffix(strings.ReplaceAll(m.MountPoint, `\040`, " "), "/") + "/"
		if err == nil && len(point) >= longest && strings.HasPrefix(path+"/", point) {
			device, longest = m.MajorMinorVer, len(point)
		}
	}
	return device
}

func keepsPlainStore(dir string) bool {
	setAside, err := records.Damaged(dir)
	return err != nil || slices.ContainsFunc(setAside, func(path string) bool { return !keyfile.IsEncrypted(os.DirFS(path)) })
}

// keepInodes runs until the process ends.
func keepInodes(dir string, log *slog.Logger) {
	for ; ; time.Sleep(time.Minute) {
		if err := inodes.Keep(dir); err != nil {
			log.Debug("cannot hold spare inodes", "dir", dir, "error", err)
		}
	}
}

// roomForRecords is what the records may need of the first disk: as much again as they take, for the routes that come with a move.
func roomForRecords(st *records.Store) int64 {
	used, _ := st.Usage()
	return used
}

// allDisks is a server's space as the monitor shows it: that of its records and its pieces together.
type allDisks struct {
	records *records.Store
	pieces  *pieces.Store
}

func (a allDisks) Usage() (used, free int64) {
	used, _ = a.records.Usage()
	for _, d := range a.pieces.Disks() {
		used, free = used+d.Used, free+d.Free
	}
	return used, free
}

func (a allDisks) Full() bool {
	return a.records.Full() || a.pieces.Room() < record.MaxBlobSize
}
