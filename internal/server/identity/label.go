package identity

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"
	"unicode"
	"unicode/utf8"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/store/disk"
)

// FileName is the label's file. It has two equal lines: a CRC-32 in hexadecimal, and the JSON that it covers.
// In format 2 it had the server's name alone, and only among pieces.
const FileName = "owner"

const (
	// Each line is padded to whole sectors, so that a write which is torn between sectors leaves every line whole.
	sector    = 512
	sumDigits = 8
	// MaxSize is more than any label takes.
	MaxSize = 64 << 10
)

// Label says whose a folder is.
type Label struct {
	Server  string           `json:"server"`
	Cluster config.ClusterID `json:"cluster"`
	// Secret derives from the cluster's secret, and reveals nothing of it. It stands in for Cluster while that is zero.
	Secret uint64 `json:"secret_digest"`
	// Disk is drawn when the folder is first labelled.
	Disk uint64 `json:"disk"`
}

func (l Label) encode() []byte {
	body, _ := json.Marshal(l) // strings and numbers always marshal
	body = append(body, bytes.Repeat([]byte(" "), sector-1-(sumDigits+len(body))%sector)...)
	return bytes.Repeat(fmt.Appendf(nil, "%08x%s\n", crc32.ChecksumIEEE(body), body), 2)
}

// Folder is what a folder records of its owner.
type Folder struct {
	// Path names it to the operator.
	Path string
	// Content is that of the label's file, or nil.
	Content []byte
	// Unused says that it is known to hold no piece. An earlier release may have left its name there all the same.
	Unused bool
}

// Label returns false unless one of the lines is sound.
func (f Folder) Label() (l Label, ok bool) {
	half := len(f.Content) / 2
	for _, line := range [][]byte{f.Content[:half], f.Content[half:], f.Content} {
		if len(line) < sector {
			continue
		}
		body := line[sumDigits : len(line)-1]
		if string(line[:sumDigits]) == fmt.Sprintf("%08x", crc32.ChecksumIEEE(body)) && json.Unmarshal(body, &l) == nil {
			return l, true
		}
	}
	return Label{}, false
}

// OldOwner returns the name that format 2 left, or nothing if the file holds no such thing.
func (f Folder) OldOwner() string {
	name, whole := strings.CutSuffix(string(f.Content), "\n")
	if !whole || len(f.Content) >= sector || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return ""
	}
	return name
}

// IsDamaged reports whether the file is there, and is not as any release writes it.
func (f Folder) IsDamaged() bool {
	if l, ok := f.Label(); ok {
		return !bytes.Equal(f.Content, l.encode())
	}
	return len(f.Content) > 0 && f.OldOwner() == ""
}

// Has reports whether writing l would change nothing.
func (f Folder) Has(l Label) bool { return bytes.Equal(f.Content, l.encode()) }

// Read returns the content of a folder's label. A file that the device cannot read counts as missing.
func Read(dir disk.FS) ([]byte, error) {
	f, err := dir.Open(FileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	content, err := io.ReadAll(io.NewSectionReader(f, 0, MaxSize))
	if errors.Is(err, disk.ErrIO) {
		return nil, nil
	}
	return content, err
}

// Write returns once the label is synced. It writes in place, so a crash never leaves a labelled folder with none.
func Write(dir disk.FS, l Label) error {
	f, err := dir.Open(FileName)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = dir.Create(FileName)
	}
	if err != nil {
		return err
	}
	defer f.Close()
	content := l.encode()
	if err := f.WriteAt(0, content); err != nil {
		return err
	}
	return errors.Join(f.Truncate(int64(len(content))), f.Sync(), dir.SyncDir())
}
