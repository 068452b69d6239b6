package records

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/seal"
)

func testKey() *seal.Key { return seal.NewKey([seal.KeySize]byte{1}, rand.Reader) }

func testRing() keyfile.Ring { return keyfile.Ring{Active: []*seal.Key{testKey()}} }

func TestOnlyAPlainStoreShowsNamesAndBytes(t *testing.T) {
	for _, key := range []*seal.Key{nil, testKey()} {
		r := started(t, 1, func(r *rig) { r.key, r.pebble = key, vfs.NewCrashableMem() })
		e := inlineEntry(record.Key{Bucket: 1, Name: "q7Zp2LxW9vKd4RmT"}, ballot(1), 500)
		r.commit(e)
		for range 2 { // from the journal, and then from the index
			r.must(r.boot())
			if got, err := r.Get(e.Key, true); err != nil || !bytes.Equal(got.Record.Inline, e.Record.Inline) {
				t.Fatalf("the body does not read back: %v", err)
			}
			r.idle(time.Second)
		}
		for what, found := range map[string]bool{
			"name in the index": bytes.Contains(r.rawIndex(), []byte(e.Key.Name)),
			"name in the log":   r.mem.RotIn([]byte(e.Key.Name)),
			"body in the log":   r.mem.RotIn(e.Record.Inline[:32]),
		} {
			if found != (key == nil) {
				t.Errorf("plain: %v, found the %s: %v", key == nil, what, found)
			}
		}
	}
}

func (r *rig) rawIndex() (all []byte) {
	names, err := r.pebble.List("")
	r.must(err)
	for _, name := range names {
		f, err := r.pebble.Open(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue // Pebble deletes files in the background
		}
		r.must(err)
		b, err := io.ReadAll(f)
		r.must(errors.Join(err, f.Close()))
		all = append(all, b...)
	}
	return all
}

func TestCrashAtEverySyncEncrypted(t *testing.T) {
	eachSeed(t, 2, func(t *testing.T, seed uint64) {
		r := newRig(t, seed)
		r.key, r.pebble = testKey(), vfs.NewCrashableMem()
		runCrashes(r, 200)
	})
}
