package pieces

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	crypt "baton.example/baton/internal/sys/seal"
)

// WithRing gives a disk the secrets that open its folder. A new folder is then encrypted, unless the ring is Plain.
func WithRing(d Disk, ring keyfile.Ring) Disk { return ringedDisk{d, ring} }

type ringedDisk struct {
	Disk
	secrets keyfile.Ring
}

func (d ringedDisk) ring() keyfile.Ring { return d.secrets }

// A disk without secrets refuses an encrypted folder.
func (memoryDisk) ring() keyfile.Ring { return keyfile.Ring{Plain: true} }

func (d *realDisk) ring() keyfile.Ring { return d.all.Ring }

// unlock comes before any piece is read: under a wrong key every piece would pass for rot.
func (v *volume) unlock() (*crypt.Key, error) {
	names, err := v.dir.List()
	if err != nil {
		return nil, err
	}
	used := slices.Contains(names, labelName) || slices.Contains(names, dataName(0))
	var key *crypt.Key
	err = disk.Insist(v.awaitRoom, func() (err error) {
		key, err = keyfile.Unlock(v.dir, v.disk.ring(), used)
		return err
	})
	return key, err
}

// encryptedFormat in the label keeps out whoever would take the pieces for plain ones: an older program,
// or this one after the loss of both the key and its marker.
const encryptedFormat = 2

func (d *dataFiles) labelFormat() uint16 {
	if d.key == nil {
		return format
	}
	return encryptedFormat
}

// In an encrypted folder a header's body is the piece's own key and then the encoded header, under the folder's key.
const useHeader crypt.Use = "piece header"

func (d *dataFiles) headerOverhead() int {
	if d.key == nil {
		return 0
	}
	return crypt.KeySize + crypt.Overhead
}

// storedForm returns a piece's header and bytes as they go to the disk. It leaves data as it is, since others share it.
// It is for the writer alone, and the bytes are valid until its next call.
func (d *dataFiles) storedForm(h *header, data []byte) (head, stored []byte) {
	at := h.Extents[0].Start
	if d.key == nil {
		return seal(headerMagic, d.Salt, at, h), data
	}
	stream := d.key.NewStream()
	d.encrypted = slices.Grow(d.encrypted[:0], len(data))[:len(data)]
	stream.XOR(d.encrypted, data, 0)
	body := d.key.Seal(useHeader, slices.Concat(stream[:], encode(h)))
	return sealBytes(headerMagic, d.Salt, at, body), d.encrypted
}

// openHeader returns a size of 0 if no sound header begins b, and no stream in a plain folder.
// A header that passes its check and does not open is not rot, so the error is not ErrCorrupt.
func (d *dataFiles) openHeader(at page, b []byte, h *header) (size int, _ *crypt.Stream, _ error) {
	if d.key == nil {
		return unseal(headerMagic, d.Salt, at, b, h), nil, nil
	}
	if size = sealedSize(headerMagic, d.Salt, at, b); size == 0 {
		return 0, nil, nil
	}
	body, err := d.key.Open(useHeader, b[sealSize:size])
	if err != nil {
		return 0, nil, fmt.Errorf("the header at page %d: %w", at, err)
	}
	if decode(body[crypt.KeySize:], h) != nil {
		size = 0
	}
	return size, (*crypt.Stream)(body), nil
}
