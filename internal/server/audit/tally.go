package audit

import (
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

const (
	// A count is repeated after countEvery, or after countShare times as long as it took.
	countEvery = time.Second
	countShare = 100
	pageRows   = 1024
	// maxReplaced bounds the blobs in an answer to Replaced.
	maxReplaced = 1 << 14
)

// Start begins to count in the background.
func (a *Auditor) Start() {
	for _, count := range []func() error{a.countLost, a.countGarbage} {
		a.Tasks.Go(func() {
			for pause := time.Duration(0); a.Tasks.Sleep(pause); {
				began := a.Runtime.Elapsed()
				if count() != nil {
					return // the store has failed, which ends the server
				}
				pause = (countShare * (a.Runtime.Elapsed() - began)).Truncate(countEvery) + env.UntilTick(a.Runtime, countEvery)
			}
		})
	}
}

// Report does not block. With suspect, the server asks for an audit from now on, until HearAudited tells of one.
// Only one task may call Report and HearAudited.
func (a *Auditor) Report(suspect bool) wire.FileReport {
	now := config.TimeOf(a.Objects.Records.Now())
	if suspect || a.wanted > now { // the cluster's time may have been put back
		a.wanted = now
	}
	return wire.FileReport{Lost: *a.lost.Load(), Garbage: a.garbage.Load(), WantsAudit: a.wanted, Stranded: a.Stranded()}
}

// HearAudited takes the time at which the controller's last audit began.
func (a *Auditor) HearAudited(began config.Time) {
	if began >= a.wanted {
		a.wanted = 0
	}
}

func (a *Auditor) countLost() error {
	cfg, files := a.Feed.Current(), map[config.RouteID]int64{}
	for from, seen := (record.Key{}), pageRows; seen == pageRows && !a.Tasks.Stopped(); {
		seen = 0
		if err := a.Store.LostFiles(from, func(k record.Key) bool {
			if r := cfg.RouteOf(k); r != nil {
				files[r.ID]++
			}
			from, seen = k.Next(), seen+1
			return seen < pageRows
		}); err != nil {
			return err
		}
	}
	var lost []wire.RouteLoss
	for _, id := range slices.Sorted(maps.Keys(files)) {
		lost = append(lost, wire.RouteLoss{Route: id, Files: files[id]})
	}
	a.lost.Store(&lost)
	return nil
}

// countGarbage adds up this server's notes. Three owners note a blob and three holders store it,
// so the sum over all servers is about what the disks hold.
func (a *Auditor) countGarbage() error {
	var bytes int64
	err := a.eachNote(func(n *record.Note) { bytes += n.Bytes })
	a.garbage.Store(bytes)
	return err
}

// Replaced answers with the blobs that this server's notes say a file or its parts used to have.
func (a *Auditor) Replaced(file record.Key) *wire.Reply {
	var blobs []record.BlobID
	err := a.eachNote(func(n *record.Note) {
		if n.Key.Bucket == file.Bucket && record.ParseName(n.Key.Name).File == file.Name && len(blobs) < maxReplaced {
			blobs = append(blobs, n.Blobs...)
		}
	})
	if err != nil {
		return wire.Fail(err)
	}
	return &wire.Reply{Locate: &wire.LocateReply{Replaced: blobs}}
}

func (a *Auditor) eachNote(visit func(*record.Note)) error {
	for after, seen := (records.NoteID{}), pageRows; seen == pageRows && !a.Tasks.Stopped(); {
		seen = 0
		if err := a.Store.Notes(after, env.Forever, func(n records.Note) bool {
			visit(&n.Note)
			after, seen = n.ID, seen+1
			return seen < pageRows
		}); err != nil {
			return err
		}
	}
	return nil
}
