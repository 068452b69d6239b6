package disk

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/sys/seal"
)

const useIndexFile seal.Use = "index file"

var errNotAppend = errors.New("an encrypted file of the index is only appended to, by the process that created it")

// Encrypting returns files for OpenPebble that each begin with a page that has the file's own key, sealed, and go on
// in CTR. That page is written with the first byte, so markers and stamps stay empty. A nil key changes nothing.
// It goes above AwaitingRoom, which writes the same ciphertext again.
func Encrypting(files vfs.FS, key *seal.Key) vfs.FS {
	if key == nil {
		return files
	}
	return encryptingFS{files, key}
}

type encryptingFS struct {
	vfs.FS
	key *seal.Key
}

func (e encryptingFS) Unwrap() vfs.FS { return e.FS }

func (e encryptingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := e.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	f := &encryptedFile{File: file, stream: e.key.NewStream(), keyPage: make([]byte, PageSize)}
	copy(f.keyPage, e.key.Seal(useIndexFile, f.stream[:]))
	return f, nil
}

func (e encryptingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := e.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	stream, err := e.readKey(&indexFile{File: file, files: e.FS, name: name})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &encryptedFile{File: file, stream: stream, refusal: errNotAppend}, nil
}

// readKey takes a key that does not open for damage, since package keyfile has shown the folder's key to be right.
func (e encryptingFS) readKey(f *indexFile) (none seal.Stream, _ error) {
	sealed := make([]byte, seal.KeySize+seal.Overhead)
	if _, err := f.ReadAt(sealed, 0); errors.Is(err, io.EOF) {
		return none, nil // the file has nothing to decrypt
	} else if err != nil {
		return none, err
	}
	stream, err := e.key.Open(useIndexFile, sealed)
	if err != nil {
		return none, fmt.Errorf("%w: the key of %s: %w", ErrCorrupt, f.name, err)
	}
	return seal.Stream(stream), nil
}

func (encryptingFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, errNotAppend
}

func (encryptingFS) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errNotAppend
}

func (e encryptingFS) Stat(name string) (vfs.FileInfo, error) { return lessKeyPage(e.FS.Stat(name)) }

type encryptedFile struct {
	vfs.File
	stream  seal.Stream
	keyPage []byte // until it is written
	next    int64  // where Read or Write goes on
	// refusal is set by a failed write too: another would encrypt other bytes at the same offsets.
	refusal error
}

func (f *encryptedFile) Write(b []byte) (int, error) {
	if f.refusal != nil || len(b) == 0 {
		return 0, f.refusal
	}
	stored := make([]byte, len(f.keyPage)+len(b))
	start := copy(stored, f.keyPage)
	f.stream.XOR(stored[start:], b, f.next)
	_, f.refusal = f.File.Write(stored)
	if f.refusal != nil {
		return 0, f.refusal
	}
	f.keyPage, f.next = nil, f.next+int64(len(b))
	return len(b), nil
}

func (*encryptedFile) WriteAt([]byte, int64) (int, error) { return 0, errNotAppend }

func (f *encryptedFile) Read(b []byte) (int, error) { return readOn(f, b, &f.next) }

func (f *encryptedFile) ReadAt(b []byte, off int64) (int, error) {
	n, err := f.File.ReadAt(b, PageSize+off)
	f.stream.XOR(b[:n], b[:n], off)
	return n, err
}

func (f *encryptedFile) Stat() (vfs.FileInfo, error)       { return lessKeyPage(f.File.Stat()) }
func (f *encryptedFile) SyncTo(length int64) (bool, error) { return f.File.SyncTo(PageSize + length) }
func (f *encryptedFile) Prefetch(off, length int64) error {
	return f.File.Prefetch(PageSize+off, length)
}

type encryptedInfo struct{ vfs.FileInfo }

func (i encryptedInfo) Size() int64 { return max(i.FileInfo.Size()-PageSize, 0) }

func lessKeyPage(info vfs.FileInfo, err error) (vfs.FileInfo, error) {
	if err != nil {
		return nil, err
	}
	return encryptedInfo{info}, nil
}
