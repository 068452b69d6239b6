package disk

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Direct returns a real directory whose files bypass the page cache. They must be read and written in whole pages.
func Direct(dir FS) FS { return directDir{dir.(osDir), new(sync.Pool)} }

type directDir struct {
	osDir
	buffers *sync.Pool
}

func (d directDir) Create(name string) (File, error) {
	f, err := d.open(name, os.O_CREATE|os.O_TRUNC|unix.O_DIRECT)
	return directFile{f, d.buffers}, err
}

func (d directDir) Open(name string) (File, error) {
	f, err := d.open(name, unix.O_DIRECT)
	return directFile{f, d.buffers}, err
}

// directFile reads straight into the caller's buffer, since Go aligns whole pages, and copies what it writes.
type directFile struct {
	File
	buffers *sync.Pool
}

func (f directFile) WriteAt(off int64, buffers ...[]byte) error {
	size := 0
	for _, b := range buffers {
		size += len(b)
	}
	pooled, _ := f.buffers.Get().(*[]byte)
	if pooled == nil || cap(*pooled) < size {
		b := make([]byte, max(size, 2<<20)+PageSize)
		b = b[-uintptr(unsafe.Pointer(&b[0]))%PageSize:]
		pooled = &b
	}
	defer f.buffers.Put(pooled)
	aligned := (*pooled)[:0]
	for _, b := range buffers {
		aligned = append(aligned, b...)
	}
	return f.File.WriteAt(off, aligned)
}
