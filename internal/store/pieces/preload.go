package pieces

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/env"
)

// Preload adds the rows of about so many shards to the index of a stopped store, in equal runs between those of its groups.
// They belong to no group and take no pages, so nothing reads, repairs or sweeps them.
// It is for measuring a large store, and no server calls it. A store that it fails to fill must be thrown away.
func Preload(dir string, ring keyfile.Ring, count int, log *slog.Logger) (err error) {
	v := &volume{rt: env.Real(0), log: log, disk: WithRing(Dirs(dir)[0], ring), space: newSpace()}
	if err := v.openFiles(Tuning{}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, v.data.close(), v.dir.Close()) }()
	if err := v.load(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, v.index.Close()) }()
	lives := v.unusedLives()
	if len(lives) == 0 {
		return errors.New("the disk holds no pieces yet")
	}
	var runs []disk.SortedRows
	for _, t := range []table{arrivalTable, pieceTable} {
		for some := range slices.Chunk(slices.Sorted(maps.Keys(lives)), len(lives)/preloadRuns+1) {
			runs = append(runs, func(add func(key, value []byte)) {
				for _, born := range some {
					t.makeUp(born, lives[born], count/len(lives), add)
				}
			})
		}
	}
	return disk.Ingest(v.index, runs)
}

// preloadRuns is how many parts of a table are written apart.
const preloadRuns = 8

// unusedLives returns a number soon after the Born of each group, under which no group has rows, or ever will.
func (v *volume) unusedLives() map[record.Seq]record.GroupID {
	taken, lives := map[record.Seq]bool{}, map[record.Seq]record.GroupID{}
	for _, g := range v.groups {
		taken[g.Born] = true
	}
	for id, g := range v.groups {
		born := g.Born
		for taken[born] {
			born++
		}
		if born <= v.state.Head {
			taken[born], lives[born] = true, id
		}
	}
	return lives
}

// makeUp yields the rows that this table would have for a group's shards. They are random where real ones are, so they compress alike.
func (t table) makeUp(born record.Seq, g record.GroupID, count int, add func(key, value []byte)) {
	rng := rand.New(rand.NewPCG(uint64(born), 0))
	row := pieceRow{HeaderSize: 200, Extents: make([]extent, 1), Stored: 1.7e12}
	var era record.Era
	var value []byte
	for range count {
		era += 1 + record.Era(rng.IntN(16))
		id := record.NewBlobID(g, era, rng.Uint64()).Shard(0)
		row.Arrival, row.Stored = row.Arrival+1+record.Seq(rng.IntN(1000)), row.Stored+rng.Int64N(100_000)
		row.Bucket, row.Size = record.BucketID(rng.IntN(40_000)), 8000+rng.IntN(100_000)
		row.Extents[0] = extent{page(rng.Uint32()), pagesFor(row.HeaderSize + row.Size)}
		if t == arrivalTable {
			add(arrivalKey(born, row.Arrival), id[:])
			continue
		}
		value, _ = row.MarshalMsg(value[:0]) // its type has nothing that can fail
		add(t.piece(born, id), value)
	}
}
