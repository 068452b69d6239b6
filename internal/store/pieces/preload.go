package pieces

import (
	"errors"
	"log/slog"
	"math/rand/v2"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/env"
)

// Preload adds rows to the index of a stopped store, for pieces of about 300 KB with a free extent after every fourth.
// It is for measuring a large store, and no server calls it. The pieces lie in holes and belong to no group, so nothing reads them.
func Preload(dir string, ring keyfile.Ring, count int, log *slog.Logger) (err error) {
	v := &volume{rt: env.Real(0), log: log, disk: WithRing(Dirs(dir)[0], ring), space: newSpace()}
	if err := v.openFiles(Tuning{}); err != nil {
		return err
	}
	if err := v.load(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, v.index.Flush(), v.index.Close(), v.data.close(), v.dir.Close()) }()
	const batch, groupPieces, run = 1 << 12, 1 << 18, 4
	room := v.data.unwritten(v.state.Files - 1)
	err = v.index.Flush() // until then it deletes no file
	for n := 0; n < count && err == nil; n += batch {
		if room.Pages < batch*1024 {
			f, err := v.dir.Create(dataName(v.state.Files))
			if err != nil {
				return err
			}
			v.data.files = append(v.data.files, &dataFile{File: f})
			room = v.data.unwritten(v.state.Files)
		}
		err = v.transact(func(t *txn) {
			t.state.Files = len(v.data.files)
			for i := n; i < min(n+batch, count); i += run {
				used := extent{Start: room.Start}
				for range run {
					row := pieceRow{Arrival: t.state.Head + 1, Bucket: record.BucketID(rand.IntN(40_000)), Size: 100_000 + rand.IntN(400_000), HeaderSize: 150}
					row.Extents = []extent{{used.end(), pagesFor(row.HeaderSize + row.Size)}}
					born, id := 1<<40+row.Arrival/groupPieces, record.NewBlobID(1, 1, uint64(row.Arrival%groupPieces)<<46|rand.Uint64()>>18)
					t.rows.Set(pieceTable.piece(born, id), encode(&row))
					t.rows.Set(arrivalKey(born, row.Arrival), id[:])
					t.state.Head, used.Pages = row.Arrival, used.Pages+row.Extents[0].Pages
				}
				t.take([]extent{used})
				next := used.end() + 1 + page(rand.IntN(100))
				room = extent{next, room.end() - next}
			}
			f, size := v.data.locate(room.Start)
			t.check(f.Truncate(size))
		})
	}
	return err
}
