package api

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// This file has what a standby's worker and the servers exchange about one key (rules S2 and S4).

// The parameters of a read of an original.
const (
	// PointParam and AcceptedParam carry a Trust.
	PointParam    = "x-baton-point"
	AcceptedParam = "x-baton-accepted"
	// UnlessParam is the record.Source for which no bytes are wanted, and NoBodyParam wants none at all.
	UnlessParam = "x-baton-unless"
	NoBodyParam = "x-baton-no-body"
)

// PresentParam gives the write of a copy the ETag that its reservation showed, if any, so that it can begin with a bid.
const PresentParam = "x-baton-present"

// The headers of the answers.
const (
	// BucketIDParam has the id of the only bucket that a worker's DeleteBucket may delete.
	BucketIDParam = "x-baton-bucket-id"
	// MendParam has a copy mend the noncurrent version with that id of the standby's own.
	MendParam = "x-baton-mend"
	// IntactHeader comes with an original, and says whether the source's history is intact.
	IntactHeader = "X-Baton-Intact"
	// IdentityHeader comes with an original and with a reservation. It has the bucket's Identity, or 0 if there is no bucket.
	IdentityHeader = "X-Baton-Bucket"
	// SlotHeader comes with a reservation: the bucket's id, the standby's term and the window's mode, by SlotLayout.
	SlotHeader = "X-Baton-Slot"
	SlotLayout = "%d %d %d"
)

// Trust is the history of the source that a standby has followed.
type Trust struct {
	Point config.Point
	// Accepted is the version of the source's config up to which an operator has accepted its breaks.
	Accepted config.Version
}

// A frame is a length, a CRC and a record with no body. The file's bytes may follow it.
const (
	frameHead = 8
	// MaxFrameBytes has room for the manifest of 10,000 parts.
	MaxFrameBytes = 2 << 20
)

// Frame describes a record to the other site, and leaves out where its bytes are.
func Frame(r record.Record) ([]byte, error) {
	r.Inline, r.Blobs, r.OldBlobs = nil, nil, nil
	r.Abridge()
	frame, err := r.MarshalMsg(make([]byte, frameHead))
	if err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHead))
	binary.BigEndian.PutUint32(frame[4:], crc32.ChecksumIEEE(frame[frameHead:]))
	return frame, nil
}

// ReadFrame undoes Frame, and reads no further.
func ReadFrame(from io.Reader) (r record.Record, _ error) {
	var head [frameHead]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return r, fmt.Errorf("reading a record: %w", err)
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > MaxFrameBytes {
		return r, fmt.Errorf("a record of %d bytes is too long", size)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(from, encoded); err != nil {
		return r, fmt.Errorf("reading a record: %w", err)
	}
	if crc32.ChecksumIEEE(encoded) != binary.BigEndian.Uint32(head[4:]) {
		return r, errors.New("a record was damaged on its way")
	}
	_, err := r.UnmarshalMsg(encoded)
	return r, err
}
