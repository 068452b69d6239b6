package spool

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
)

// In fake time, a busy disk does not pass for a hung one.
func TestQueuesKeepTheirOwnBytesAndGiveTheDiskBack(t *testing.T) {
	synctest.Test(t, queuesKeepTheirOwnBytesAndGiveTheDiskBack)
}

func queuesKeepTheirOwnBytesAndGiveTheDiskBack(t *testing.T) {
	dir := t.TempDir()
	f, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	queues, models := slices.Repeat([]Queue{f.Queue()}, 3*fileCount), make([]bytes.Buffer, 3*fileCount)
	for step := range 200 {
		i, p := random.IntN(len(queues)), make([]byte, random.IntN(3*slotBytes/2))
		if random.IntN(2) == 0 {
			_, _ = source.Read(p)
			models[i].Write(p)
			if _, err := queues[i].Write(p); err != nil {
				t.Fatal(err)
			}
		} else if n, _ := io.ReadFull(&queues[i], p); !bytes.Equal(p[:n], models[i].Next(len(p))) {
			t.Fatalf("step %d read the wrong bytes", step)
		}
	}
	for i := range queues {
		queues[i].Reset()
	}
	for _, file := range f.files {
		if info, err := file.Stat(); err != nil || info.Size() != 0 {
			t.Errorf("a file is not empty: %v, %v", info, err)
		}
	}
	if names, _ := os.ReadDir(dir); len(names) != 0 {
		t.Errorf("the directory holds %v", names)
	}
}
