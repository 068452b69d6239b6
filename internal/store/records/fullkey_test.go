package records

import (
	"math/rand/v2"
	"slices"
	"testing"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// fullDevice refuses even an overwrite for as long as it has the ballast, as a full btrfs does.
type fullDevice struct{ disk.FS }

type refusingFile struct{ disk.File }

func (refusingFile) WriteAt(int64, ...[]byte) error { return disk.ErrNoSpace }

func (d fullDevice) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if names, _ := d.List(); err == nil && slices.Contains(names, ballastName) {
		return refusingFile{f}, nil
	}
	return f, err
}

func TestTheBallastMakesRoomForANewSecret(t *testing.T) {
	files, _ := disk.NewMem(rand.New(rand.NewPCG(1, 1))).Mount(env.Real(0))
	old := secret.Generate()
	both, err := old.Extended()
	if err == nil {
		_, err = Unlock(files, keyfile.RingOf(old, false))
	}
	if err == nil {
		_, err = files.Create(ballastName)
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Unlock(fullDevice{files}, keyfile.RingOf(both, false)); err != nil {
		t.Fatal(err)
	}
	if _, err := Unlock(files, keyfile.RingOf(both.Newest(), false)); err != nil {
		t.Errorf("the new secret alone: %v", err)
	}
}
