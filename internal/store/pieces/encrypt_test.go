package pieces

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/keyfile"
	crypt "baton.example/baton/internal/sys/seal"
)

func withSecret(secret byte, plain bool) func(*rig) {
	key := crypt.NewKey([crypt.KeySize]byte{secret}, rand.NewChaCha8([32]byte{secret}))
	return func(r *rig) {
		r.wrap = func(_ int, d Disk) Disk { return WithRing(d, keyfile.Ring{Active: []*crypt.Key{key}, Plain: plain}) }
	}
}

func TestOnlyAPlainFolderShowsNamesAndBytes(t *testing.T) {
	for _, plain := range []bool{true, false} {
		r := started(t, 1, withSecret(1, plain))
		p := piece(1, 1, 2*record.BlockSize+7)
		p.Key.Name = strings.Repeat("n", MaxNameSize)
		r.put(p)
		r.must(func() error { return createFile(r.volumes[0].dir, rebuildName, nil) })
		must(t, r.boot())
		r.holds(p)
		r.must(func() error {
			got, err := r.Read(p.ID, record.BlockSize, record.MaxBlobSize, Asker{})
			defer got.Buffer.Release()
			if err == nil && !bytes.Equal(got.Data, p.Data.Bytes()[record.BlockSize:]) {
				err = errors.New("a range has the wrong bytes")
			}
			return err
		})
		for what, planted := range map[string][]byte{"name": []byte(p.Key.Name[:32]), "bytes": p.Data.Bytes()[:32]} {
			if found := r.mems[0].RotIn(planted); found != plain {
				t.Errorf("plain: %v, found the %s: %v", plain, what, found)
			}
		}
	}
}

func TestAWrongSecretOrNoneErasesNoPiece(t *testing.T) {
	right := withSecret(1, false)
	r := started(t, 1, right)
	p := piece(1, 1, 5000)
	r.put(p)
	for _, wrong := range []func(*rig){withSecret(2, false), func(r *rig) { r.wrap = nil }} {
		wrong(r)
		if err := r.boot(); !errors.Is(err, keyfile.ErrWrongSecret) {
			t.Fatalf("got %v, want %v", err, keyfile.ErrWrongSecret)
		}
	}
	right(r)
	must(t, r.boot())
	r.holds(p)
}

func TestTheLargestEncryptedHeaderFitsAPage(t *testing.T) {
	p := piece(1, 1<<31, record.MaxBlobSize)
	p.Key.Name = strings.Repeat("n", MaxNameSize)
	d := dataFiles{key: new(crypt.Key)}
	if size := headerRoom(header{ID: p.ID, Key: p.Key, Size: p.Data.Len(), Sums: p.Sums}) + d.headerOverhead(); size > pageSize {
		t.Fatalf("it takes %d bytes", size)
	}
}

func TestAFolderWithoutItsKeyAndMarkerDoesNotPassForPlain(t *testing.T) {
	r := started(t, 1, withSecret(1, false))
	r.put(piece(1, 1, 5000))
	v := r.volumes[0]
	r.must(func() error {
		return errors.Join(v.dir.Remove(keyfile.FileName), v.dir.Remove("encrypted-"+v.data.key.ID()), v.dir.SyncDir())
	})
	if err := r.boot(); err == nil || !strings.Contains(err.Error(), keyfile.ErrKeyLost.Error()) {
		t.Fatalf("got %v, want %v", err, keyfile.ErrKeyLost)
	}
}
