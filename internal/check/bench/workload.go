package bench

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// Workload says which requests to send. Pace says how fast.
type Workload struct {
	Name    string // what the names of its buckets start with
	Buckets int
	Keys    int     // in each bucket
	Preload int     // how many of each bucket's keys are written beforehand, hottest first
	Zipf    float64 // the exponent of the popularity of buckets and of keys; 0 is uniform

	Size int64   // the mean size of a file
	Tail float64 // sizes are log-normal with this sigma, up to maxSizeFactor times Size; 0 is a fixed size

	// The shares of all requests. The rest are GETs.
	Puts, Deletes, Heads, Lists float64
	// NewKeys is the share of puts that go to a key of their own. Nothing overwrites those, so the final check finds any that were
	// lost.
	NewKeys float64
	// Editing, if not zero, is how many files are being edited in bursts. Each put saves one of them, and NewKeys is the chance
	// that a new file takes its place first.
	Editing int

	// HotGets and HotPuts are the shares of GETs and of PUTs that go to one key, the first of the first bucket.
	HotGets, HotPuts float64

	// ColdGets is the share of GETs that go evenly to ColdFiles files, which are written beforehand.
	// ColdPuts is the share of PUTs that replace the oldest of those. Cold GETs then leave out the youngest third.
	ColdGets, ColdPuts float64
	ColdFiles          int
	// RecentFiles, if not zero, take the place of each bucket's Keys: PUTs replace them in turn, and other calls pick evenly.
	// They and the cold files then lie in the buckets by Zipf, and buckets that get none are left alone.
	RecentFiles int
	// Filled, if set, are files that the buckets have already. Cold GETs then go to those, and so does that share of the HEADs.
	// Cold files and new keys get names that lie at random among them.
	Filled *Filled

	// Versioning enables that in the buckets. With KeepVersions, a lifecycle rule keeps so many noncurrent ones.
	// Without, clients remove a few, and all the rest must be there in the end.
	Versioning   bool
	KeepVersions uint16

	// Tricklers clients each send one upload of TrickleSize bytes after another, taking TrickleFor over each.
	Tricklers   int
	TrickleSize int64
	TrickleFor  time.Duration
	// Swappers clients race each other with conditional writes.
	Swappers int

	Seed uint64
}

const (
	maxSizeFactor = 64
	maxSize       = 1 << 30
	maxChoices    = 10_000_000
)

// DefaultWorkload returns a design app's mix, with 22% writes, on small files.
func DefaultWorkload() Workload {
	return Workload{
		Name: "bench", Buckets: 100, Keys: 100, Preload: 100, Zipf: 0.9, Size: 4 << 10,
		Puts: 0.2, Deletes: 0.02, Heads: 0.02, Lists: 0.002, NewKeys: 0.25,
		TrickleSize: 2500_000, TrickleFor: 10 * time.Second, Seed: 1,
	}
}

// Validate names the first setting that is out of range.
func (w Workload) Validate() error {
	within := func(x, most float64) bool { return x >= 0 && x <= most }
	switch {
	case w.Buckets < 1 || w.Keys < 1 || w.Buckets > maxChoices || w.Keys > maxChoices:
		return errors.New("buckets and keys must each be from 1 to 10,000,000")
	case w.Preload < 0 || w.Preload > w.Keys:
		return errors.New("preload must be from 0 to the number of keys")
	case !within(w.Zipf, 5) || !within(w.Tail, 3):
		return errors.New("zipf must be from 0 to 5, and tail from 0 to 3")
	case min(w.Size, w.TrickleSize) < headerSize || max(w.Size, w.TrickleSize) > maxSize:
		return errors.New("a size must be from 8 bytes to 1 GiB")
	case min(w.Puts, w.Deletes, w.Heads, w.Lists) < 0 || !within(w.Puts+w.Deletes+w.Heads+w.Lists, 1+1e-9):
		return errors.New("the shares of puts, deletes, heads and lists must not be negative or add up to more than 1")
	case !within(w.NewKeys, 1) || !within(w.HotGets, 1) || !within(w.HotPuts, 1):
		return errors.New("the shares of new keys and of the hot key must each be from 0 to 1")
	case !within(w.ColdGets, 1) || !within(float64(w.ColdFiles), maxChoices):
		return errors.New("the share of cold GETs must be from 0 to 1, and the cold files from 0 to 10,000,000")
	case w.KeepVersions > 0 && !w.Versioning:
		return errors.New("keeping versions needs versioning")
	case !within(w.ColdPuts, 1) || !within(float64(w.RecentFiles), maxChoices):
		return errors.New("the share of cold PUTs must be from 0 to 1, and the recent files from 0 to 10,000,000")
	case w.ColdGets+w.ColdPuts > 0 && w.ColdFiles == 0:
		return errors.New("cold GETs and PUTs need some cold files")
	case w.RecentFiles > 0 && w.NewKeys+w.HotGets+w.HotPuts+float64(w.Swappers+w.Editing) > 0:
		return errors.New("recent files cannot be combined with new keys, a hot key or swappers")
	case w.Filled != nil && w.ColdGets > 0 && (w.Size != w.Filled.Size || w.Tail != w.Filled.Tail):
		return fmt.Errorf("the filled files were made with a size of %d and a tail of %v", w.Filled.Size, w.Filled.Tail)
	case min(w.Tricklers, w.Swappers) < 0 || max(w.Tricklers, w.Swappers) > maxInFlight || w.TrickleFor <= 0:
		return errors.New("tricklers and swappers must each be from 0 to 4096, and a trickle must take some time")
	}
	return nil
}

// BucketName counts from 0, hottest first.
func (w Workload) BucketName(i int) string { return fmt.Sprintf("%s-%05d", w.Name, i) }

// zipf holds cumulative weights. Unlike rand.Zipf it allows exponents up to 1, where real traffic lies.
type zipf []float64

func newZipf(n int, exponent float64) zipf {
	z, sum := make(zipf, n), 0.0
	for i := range z {
		sum += math.Pow(float64(i+1), -exponent)
		z[i] = sum
	}
	return z
}

func (z zipf) pick(rng *rand.Rand) int { return z.quantile(rng.Float64()) }

func (z zipf) quantile(share float64) int {
	i, _ := slices.BinarySearch(z, share*z[len(z)-1])
	return i
}

// family is the letter that starts a key's name.
type family byte

const (
	sharedKeys family = 'k' // the Workload's Keys
	newKeys    family = 'n'
	swapKeys   family = 's'
	coldKeys   family = 'c'
)

// keyID names a key without a pointer.
type keyID struct {
	bucket int32
	family family
	index  uint64
}

func (k keyID) name(prefix string) string {
	return prefix + string(k.family) + strconv.FormatUint(k.index, 10)
}
