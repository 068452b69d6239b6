package pieces

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
)

// labelName holds a second copy of the first data file's first page. Without the label no piece can be recognized.
const labelName = "label"

// loadLabel reads either copy of the label, or makes one for an empty disk, and leaves the copy in labelName sound.
func (v *volume) loadLabel() (label, error) {
	l, own, err := readLabel(v.dir, labelName, v.data.labelFormat())
	if err != nil {
		return l, err
	} else if own == labelSound {
		return l, v.settleLabel(l)
	}
	l, inData, err := readLabel(v.dir, dataName(0), v.data.labelFormat())
	switch {
	case err != nil:
		return l, err
	case inData == labelDamaged:
		return l, errors.New("both copies of the label are damaged: empty the directory to use the disk again")
	case inData == labelMissing:
		l = label{Salt: v.rt.Uint64(), LogPages: pagesFor(int(v.tuning.LogSize)), FilePages: pagesFor(int(v.tuning.FileSize))}
	}
	return l, createFile(v.dir, labelName, l.sealed(v.data.labelFormat()))
}

// settleLabel writes the label again if no data file has followed it. The last run may have ended before it was synced,
// and a power cut would then leave a data file with no label.
func (v *volume) settleLabel(l label) error {
	f, err := v.dir.Open(dataName(0))
	if errors.Is(err, fs.ErrNotExist) {
		return createFile(v.dir, labelName, l.sealed(v.data.labelFormat()))
	} else if err != nil {
		return err
	}
	return f.Close()
}

func (l label) sealed(level uint16) []byte {
	b := seal(labelMagic, 0, 0, &l)
	binary.LittleEndian.PutUint16(b[4:], level)
	binary.LittleEndian.PutUint64(b[8:], checksum(0, 0, b))
	return padded(b)
}

type labelState int

const (
	labelMissing labelState = iota
	labelDamaged
	labelSound
)

func readLabel(dir disk.FS, name string, level uint16) (l label, _ labelState, _ error) {
	f, err := dir.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return l, labelMissing, nil
	} else if err != nil {
		return l, labelMissing, err
	}
	defer f.Close()
	b := make([]byte, pageSize)
	if _, err := f.ReadAt(b, 0); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, disk.ErrIO) {
		return l, labelDamaged, err
	}
	if sealedSize(labelMagic, 0, 0, b) > 0 && sealedFormat(b) != level {
		if sealedFormat(b) <= encryptedFormat {
			return l, labelSound, keyfile.ErrKeyLost
		}
		return l, labelSound, fmt.Errorf("%w: the pieces have format %d, and this version reads %d", ErrFormat, sealedFormat(b), encryptedFormat)
	}
	if unseal(labelMagic, 0, 0, b, &l) == 0 {
		return l, labelDamaged, nil
	}
	return l, labelSound, nil
}

// createFile returns once the file and its name are synced.
func createFile(dir disk.FS, name string, content []byte) error {
	f, err := dir.Create(name)
	if err != nil {
		return err
	}
	if err := errors.Join(f.WriteAt(0, content), f.Sync(), f.Close()); err != nil {
		return err
	}
	return dir.SyncDir()
}
