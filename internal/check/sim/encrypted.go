package sim

import (
	"bytes"
	"io"
	"math/rand/v2"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/seal"
)

// encryptedSeeds is the first seed whose servers encrypt their folders, in any simulation, with versions or without.
const encryptedSeeds = versionedSeeds / 2

// Secrecy is the check that no disk of an encrypted cluster shows a file's ETag (rule E1).
const Secrecy Check = "secrecy"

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

// checkSecrecy reads the files of the records. The index in memory has none, and the piece store's tests search its own.
func (s *sim) checkSecrecy() {
	if !s.isEncrypted() {
		return
	}
	w := world.New(0)
	defer w.Close()
	for _, n := range s.nodes {
		p := w.NewProcess(n.name)
		files, _ := n.disk.Synced(w.Rand).Mount(p)
		var stored []byte
		p.Do(time.Minute, func() { stored = readAll(files) })
		for etag := range s.puts {
			if len(etag) >= 8 && bytes.Contains(stored, []byte(etag)) { // a shorter one could be there by chance
				s.failf(Secrecy, "the disk of %s shows a file's ETag", n.name)
				return
			}
		}
	}
}

// readAll leaves out what the disk cannot read.
func readAll(files disk.FS) (all []byte) {
	names, _ := files.List()
	for _, name := range names {
		if f, err := files.Open(name); err == nil {
			size, _ := f.Size()
			content, _ := io.ReadAll(io.NewSectionReader(f, 0, size))
			all = append(all, content...)
		}
	}
	return all
}
