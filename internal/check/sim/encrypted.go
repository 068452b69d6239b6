package sim

import (
	"io"
	"math/rand/v2"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/seal"
)

// encryptedSeeds is the first seed whose servers encrypt their folders, in any simulation, with versions or without.
const encryptedSeeds = versionedSeeds / 2

// RunEncrypted is one of the other simulations, on encrypted folders whose secret is rotated at every start.
func RunEncrypted(seed uint64, trace io.Writer) Result {
	runs := []func(uint64, io.Writer) Result{Run, Run, RunDisks, RunCoding, RunVersions}
	return runs[seed%uint64(len(runs))](encryptedSeeds+seed, trace)
}

func (s *sim) isEncrypted() bool { return s.Seed%versionedSeeds >= encryptedSeeds }

// ringFrom returns two secrets, of which one may be retired. What they draw follows the world's seed.
func (s *sim) ringFrom(w *world.World) keyfile.Ring {
	if !s.isEncrypted() {
		return keyfile.Ring{Plain: true}
	}
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(w.Uint64())
	}
	random := rand.NewChaCha8(seed)
	keys := []*seal.Key{seal.NewKey([seal.KeySize]byte{1}, random), seal.NewKey([seal.KeySize]byte{2}, random)}
	return world.Pick(w,
		keyfile.Ring{Active: keys},
		keyfile.Ring{Active: keys[:1], Retired: keys[1:]},
		keyfile.Ring{Active: keys[1:], Retired: keys[:1]})
}

func openRecords(o records.Options, ring keyfile.Ring) (_ *records.Store, err error) {
	if o.Key, err = records.Unlock(o.Disk, ring); err != nil {
		return nil, err
	}
	return records.Open(o)
}
