// Package format1disk writes chunks as format 1 did, so that tests in a simulated world can start from its disks.
// It shares no encoding with the code that reads them. The specimens in test/testdata come from the released program.
package format1disk

import (
	"errors"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/seglog"
)

// ChunkSize is the size of every chunk of a blob but the last.
const ChunkSize = 1 << 20

// Chunk is one chunk of a blob.
type Chunk struct {
	Key   record.Key
	Blob  record.BlobID
	Index uint32
	Data  []byte
}

// Cut returns the chunks of a blob.
func Cut(k record.Key, id record.BlobID, data []byte) (chunks []Chunk) {
	for at := 0; at < len(data); at += ChunkSize {
		chunks = append(chunks, Chunk{k, id, uint32(at / ChunkSize), data[at:min(at+ChunkSize, len(data))]})
	}
	return chunks
}

// Add gives a closed record store a log of chunks that its index has yet to apply, as a killed server leaves it.
func Add(files disk.FS, index disk.Index, segmentSize int64, chunks []Chunk) error {
	options := seglog.Options{Files: files, Name: "blobs", Random: func() uint64 { return 1 }}
	if err := seglog.Create(options); err != nil {
		return err
	}
	log, err := seglog.Recover(options, seglog.Start, func(seglog.Frame) error { return nil })
	if err != nil {
		return err
	}
	for _, c := range chunks {
		frame := c.frame()
		if err := errors.Join(log.Reserve(frame.Size(), segmentSize), log.Append([]*seglog.Frame{frame})); err != nil {
			return err
		}
	}
	return errors.Join(log.Close(), rewind(index))
}

func (c Chunk) frame() *seglog.Frame {
	const fields, staged, tag = 7, 1, 1
	sum := seglog.Sum(0, c.Data)
	meta := msgp.AppendUint8(msgp.AppendArrayHeader(nil, fields), staged)
	meta = msgp.AppendString(msgp.AppendUint64(msgp.AppendArrayHeader(meta, 2), uint64(c.Key.Bucket)), c.Key.Name)
	meta = msgp.AppendUint32(msgp.AppendUint32(msgp.AppendBytes(meta, c.Blob[:]), c.Index), tag)
	meta = msgp.AppendUint32(msgp.AppendArrayHeader(meta, 0), sum)
	return &seglog.Frame{Meta: meta, Data: [][]byte{c.Data}, DataLen: len(c.Data), DataSum: sum}
}

// rewind sets the first of the applied positions, with which the index's row of state begins.
func rewind(index disk.Index) error {
	key, row := []byte("s"), []byte(nil)
	if err := index.Get(key, func(value []byte) { row = append(row, value...) }); err != nil {
		return err
	}
	_, positions, errRow := msgp.ReadArrayHeaderBytes(row)
	_, first, errPositions := msgp.ReadArrayHeaderBytes(positions)
	rest, errFirst := msgp.Skip(first)
	txn, errBegin := index.Begin()
	if err := errors.Join(errRow, errPositions, errFirst, errBegin); err != nil {
		return err
	}
	head := row[: len(row)-len(first) : len(row)-len(first)]
	txn.Set(key, append(msgp.AppendUint64(head, uint64(seglog.Start)), rest...))
	return errors.Join(txn.Commit(), index.Flush())
}
