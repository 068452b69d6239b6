// Package fill makes a fleet with millions of records on each server, in minutes. cmd/baton-lab/large/README.md says what is real in it.
//
// Prepare uploads a few thousand originals to a running cluster, and returns a Recipe. Once the servers have stopped, Fill
// gives each of them its records, which name the originals' blobs. So every file has bytes, and no piece is made up that a
// read, an audit, the sweep or repair could find wanting.
//
// A blob is freed when any record that names it is replaced. So filled files and originals must never be written or deleted.
package fill

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/durable"
	"baton.example/baton/internal/sys/secret"
)

const (
	originalsBucket = "originals"
	// CursorsSaved is how long the servers must run on after Prepare. One that has saved no cursor in a peer's change log
	// compares every record with that peer at its next start, which in a fleet that has lived it would not.
	CursorsSaved = 12 * time.Second

	locators = 32
	patience = 5 * time.Minute
	lifetime = 3 * 365 * 24 * time.Hour // over which the files are dated
)

// Recipe is all that a machine needs to fill its own servers, and a load to check the files.
type Recipe struct {
	bench.Filled
	Blobs  [][]record.Blob // of each original
	Config []byte
	Made   time.Time
}

// Order says how large a fleet is to be. The Workload gives the buckets and the sizes of files.
type Order struct {
	Workload         bench.Workload
	Files, Originals int // Files is for each bucket
}

// Prepare creates the buckets and the originals, and waits until those are coded. No route may move between this and Fill.
func Prepare(ctx context.Context, target bench.Target, operator *admin.Client, o Order, progress bench.Progress) (*Recipe, error) {
	if o.Files < 1 || o.Originals < 1 {
		return nil, errors.New("each bucket needs a file, and the files an original")
	}
	b, err := bench.New(target, o.Workload)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	if err := b.CreateBuckets(ctx, append([]string{originalsBucket}, b.Buckets()...), progress); err != nil {
		return nil, err
	}
	r := &Recipe{Filled: bench.Filled{Buckets: b.Buckets(), Files: o.Files, Size: o.Workload.Size, Tail: o.Workload.Tail}, Made: time.Now()}
	if r.Originals, err = b.WriteOriginals(ctx, originalsBucket, o.Originals, record.InlineLimit, progress); err != nil {
		return nil, err
	}
	if err := cmp.Or(storm.AwaitCoding(ctx, operator, func(string) {}), r.findBlobs(operator)); err != nil {
		return nil, err
	}
	if _, err := operator.Wait(ctx, api.Complete, patience, nil); err != nil {
		return nil, err
	}
	cfg, err := operator.Config()
	if err != nil {
		return nil, err
	}
	r.Config = cfg.Encode()
	return r, nil
}

func (r *Recipe) findBlobs(operator *admin.Client) error {
	r.Blobs = make([][]record.Blob, len(r.Originals))
	var group errgroup.Group
	group.SetLimit(locators)
	for i, o := range r.Originals {
		group.Go(func() error {
			found, err := operator.Locate(originalsBucket, o.Name)
			if err != nil {
				return err
			}
			for _, b := range found.Blobs {
				blob := record.Blob{Size: b.Size}
				if n, err := hex.Decode(blob.ID[:], []byte(b.ID)); err != nil || n != len(blob.ID) {
					return fmt.Errorf("%s has a blob with the id %q", o.Name, b.ID)
				}
				r.Blobs[i] = append(r.Blobs[i], blob)
			}
			return nil
		})
	}
	return group.Wait()
}

// Save writes the recipe to a file.
func (r *Recipe) Save(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text)
}

// Load reads what Save wrote.
func Load(path string) (*Recipe, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var r Recipe
	if err := json.Unmarshal(text, &r); err != nil || min(r.Files, len(r.Buckets), len(r.Originals)) < 1 || len(r.Blobs) != len(r.Originals) {
		return nil, errors.Join(fmt.Errorf("%s is not a recipe", path), err)
	}
	return &r, nil
}

// Server is one that has stopped. Dir is its first.
type Server struct{ Name, Dir, SecretFile string }

// Fill gives a server the records of its routes, and so many rows of pieces for each of those. It returns the number of records.
func (r *Recipe) Fill(s Server, piecesEach float64, log *slog.Logger) (int, error) {
	key, err := secret.Load(s.SecretFile)
	if err != nil {
		return 0, err
	}
	owned, err := r.bucketsOf(s.Name)
	if err != nil {
		return 0, err
	}
	ring, count := keyfile.RingOf(key, false), len(owned)*r.Files
	files := func(id record.BucketID) iter.Seq[*record.Entry] { return r.files(id, owned[id]) }
	if err := records.Preload(s.Dir, ring, slices.Collect(maps.Keys(owned)), files, log); err != nil || piecesEach == 0 {
		return count, err
	}
	return count, pieces.Preload(s.Dir, ring, int(piecesEach*float64(count)), log)
}

// bucketsOf returns the buckets that a server owns, with their places in the recipe.
func (r *Recipe) bucketsOf(server string) (map[record.BucketID]int, error) {
	cfg, err := config.Decode(r.Config)
	if err != nil {
		return nil, err
	}
	self := cfg.ServerNamed(server)
	if self == nil {
		return nil, fmt.Errorf("the recipe has no server %q", server)
	}
	owned := map[record.BucketID]int{}
	for i, name := range r.Buckets {
		route := cfg.RouteOf(record.Key{Bucket: cfg.BucketNamed(name).ID})
		if !route.Span.Whole() {
			return nil, fmt.Errorf("bucket %s has been split", name)
		}
		if route.Last().Owners.Has(self.ID) {
			owned[route.Span.Bucket] = i
		}
	}
	return owned, nil
}

// files yields the same records on each owner. They are of the first window, so the floor passes them once the servers have restarted.
func (r *Recipe) files(id record.BucketID, bucket int) iter.Seq[*record.Entry] {
	return func(yield func(*record.Entry) bool) {
		rng := rand.New(rand.NewPCG(uint64(id), 0))
		headers := []record.Header{{Name: "Content-Type", Value: "image/png"}}
		var e record.Entry
		for i := range r.Files {
			name, original := r.File(bucket, i)
			date := r.Made.UnixNano() - rng.Int64N(int64(lifetime))
			ballot := record.Ballot{Window: 1, Counter: uint64(date), Write: record.WriteID(rng.Uint64())}
			e.Key = record.Key{Bucket: id, Name: name}
			e.Record = record.Record{
				Ballot: ballot, Origin: ballot, Stamp: 1, Live: true, Size: r.Originals[original].Size, Blobs: r.Blobs[original],
				Meta: record.Meta{ETag: r.Originals[original].ETag, Modified: date, Headers: headers},
			}
			if !yield(&e) {
				return
			}
		}
	}
}
