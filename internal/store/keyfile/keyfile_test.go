package keyfile

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/seal"
)

type folder struct {
	t     *testing.T
	world *world.World
	mem   *disk.Mem
}

func newFolder(t *testing.T, seed uint64) folder {
	w := world.New(seed)
	t.Cleanup(w.Close)
	return folder{t, w, disk.NewMem(w.Rand)}
}

func newSecret() *seal.Key { return seal.NewKey(seal.NewStream(rand.Reader), rand.Reader) }

func ringOf(active ...*seal.Key) Ring { return Ring{Active: active} }

// do runs one process on the folder.
func (f folder) do(work func(disk.FS) error) error {
	p, err := f.world.NewProcess("store"), errors.New("the task did not end")
	defer p.Kill()
	dir, _ := f.mem.Mount(p)
	p.Do(time.Minute, func() { err = work(dir) })
	return err
}

func (f folder) unlock(ring Ring, used bool) (key *seal.Key, err error) {
	err = f.do(func(dir disk.FS) (err error) {
		key, err = Unlock(dir, ring, used)
		return err
	})
	return key, err
}

func (f folder) must(key *seal.Key, err error) *seal.Key {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
	return key
}

// unlockAndCrash cuts the power at a sync, or else afterwards.
func (f folder) unlockAndCrash(ring Ring, used bool, syncs int) (*seal.Key, error) {
	f.mem.OnSync(func() {
		syncs--
		if syncs < 0 {
			f.mem.ScramblingPowerLoss()
		}
	})
	defer f.mem.OnSync(nil)
	defer f.mem.ScramblingPowerLoss()
	return f.unlock(ring, used)
}

func TestNoPowerLossTakesAKey(t *testing.T) {
	old, next := newSecret(), newSecret()
	rotated := Ring{Active: []*seal.Key{next}, Retired: []*seal.Key{old}}
	for seed := range 140 {
		f := newFolder(t, uint64(seed))
		first, err := f.unlockAndCrash(ringOf(old), false, seed%7)
		key := f.must(f.unlock(ringOf(old), err == nil))
		if err == nil && first.ID() != key.ID() {
			t.Fatalf("seed %d: a key that was given out has been replaced", seed)
		}
		_, _ = f.unlockAndCrash(rotated, true, seed%7) // the power may go
		if f.must(f.unlock(rotated, true)).ID() != key.ID() || f.must(f.unlock(ringOf(next), true)).ID() != key.ID() {
			t.Fatalf("seed %d: the rotation has changed the key", seed)
		}
		if _, err := f.unlock(ringOf(old), true); !errors.Is(err, ErrWrongSecret) {
			t.Fatalf("seed %d: the retired secret gives %v", seed, err)
		}
	}
}

func onFile(change func(disk.File) error) func(disk.FS) error {
	return func(dir disk.FS) error {
		f, err := dir.Open(FileName)
		if err != nil {
			return err
		}
		return errors.Join(change(f), f.Sync(), f.Close())
	}
}

func rot(pages ...int64) func(disk.FS) error {
	return onFile(func(f disk.File) (err error) {
		for _, page := range pages {
			err = errors.Join(err, f.WriteAt(page*disk.PageSize+9, []byte("some rot")))
		}
		return err
	})
}

func TestADamagedCopyIsMended(t *testing.T) {
	f, ring := newFolder(t, 1), ringOf(newSecret())
	key := f.must(f.unlock(ring, false))
	for _, page := range []int64{0, 1, 0} {
		f.must(nil, f.do(rot(page)))
		if f.must(f.unlock(ring, true)).ID() != key.ID() {
			t.Fatal("the key has changed")
		}
	}
}

func TestAFolderThatDoesNotOpenGetsNoNewKey(t *testing.T) {
	secret := newSecret()
	foreign := []seal.Wrap{secret.Wrap(secret.Generate())}
	for name, c := range map[string]struct {
		harm   func(disk.FS) error
		secret *seal.Key
		want   error
	}{
		"another secret":   {rot(), newSecret(), ErrWrongSecret},
		"both copies bad":  {rot(0, 1), secret, ErrKeyLost},
		"no file":          {func(dir disk.FS) error { return dir.Remove(FileName) }, secret, ErrKeyLost},
		"another folder's": {onFile(func(f disk.File) error { return new(copies).replace(f, foreign) }), secret, ErrKeyLost},
	} {
		f := newFolder(t, 1)
		f.must(f.unlock(ringOf(secret), false))
		f.must(nil, f.do(c.harm))
		f.mem.OnSync(func() { t.Errorf("%s: the folder is written to", name) })
		if _, err := f.unlock(ringOf(c.secret), true); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestAFolderStaysAsItBegan(t *testing.T) {
	ring := ringOf(newSecret())
	plain := Ring{Active: ring.Active, Plain: true}
	if f := newFolder(t, 1); f.must(f.unlock(plain, false)) != nil || f.must(f.unlock(ring, true)) != nil {
		t.Error("a plain folder has got a key")
	}
	if f := newFolder(t, 1); f.must(f.unlock(ring, false)) == nil || f.must(f.unlock(plain, true)) == nil {
		t.Error("an encrypted folder passes for plain")
	}
}
