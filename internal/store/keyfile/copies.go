package keyfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/seal"
)

// Each copy takes a page:
//
//	CRC-32 of the rest (4 bytes) | count u8 | wraps | zeros
const (
	sumSize   = 4
	wrapSize  = len(seal.Wrap{})
	mostWraps = (disk.PageSize - sumSize - 1) / wrapSize
)

// copies has no wraps for a copy that is damaged.
type copies [2][]seal.Wrap

// read fails only if the device does, and no copy is sound.
func read(f io.ReaderAt) (c copies, failure error) {
	for i := range c {
		var err error
		c[i], err = readCopy(f, i)
		failure = errors.Join(failure, err)
	}
	if len(c.wraps()) > 0 {
		return c, nil
	}
	return c, failure
}

func readCopy(f io.ReaderAt, i int) ([]seal.Wrap, error) {
	page := make([]byte, disk.PageSize)
	if _, err := f.ReadAt(page, int64(i)*disk.PageSize); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if binary.LittleEndian.Uint32(page) != crc32.ChecksumIEEE(page[sumSize:]) {
		return nil, nil
	}
	wraps, _ := cutWraps(page[sumSize:])
	return wraps, nil
}

// wraps joins the copies, which differ after a crash.
func (c *copies) wraps() (all []seal.Wrap) {
	for _, w := range slices.Concat(c[:]...) {
		if !slices.Contains(all, w) {
			all = append(all, w)
		}
	}
	return all
}

// replace overwrites a copy only while the other is sound and synced. It writes both even if they read as wanted,
// since the page cache shows what a failed sync has lost.
func (c *copies) replace(f disk.File, wraps []seal.Wrap) error {
	if len(wraps) > mostWraps {
		return fmt.Errorf("the folder's key would be wrapped under more than %d secrets", mostWraps)
	}
	page := make([]byte, disk.PageSize)
	page[sumSize] = byte(len(wraps))
	for i, w := range wraps {
		copy(page[sumSize+1+i*wrapSize:], w[:])
	}
	binary.LittleEndian.PutUint32(page, crc32.ChecksumIEEE(page[sumSize:]))
	order := []int{0, 1}
	if c[1] == nil {
		slices.Reverse(order)
	}
	if err := f.Sync(); err != nil {
		return err
	}
	for _, i := range order {
		at := int64(i) * disk.PageSize
		if err := errors.Join(f.WriteAt(at, page), f.Sync()); err != nil {
			return err
		}
		f.Uncache(at, disk.PageSize)
		if back, err := readCopy(f, i); !slices.Equal(back, wraps) {
			return errors.Join(errors.New("the folder's key does not read back as it was written"), err)
		}
		c[i] = wraps
	}
	return nil
}
