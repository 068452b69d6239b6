package pieces

import (
	"encoding/binary"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
)

// table is the first byte of a key in the index. Numbers in keys are 8 bytes, big-endian.
type table byte

const (
	stateTable   table = 's' // → stateRow
	runTable     table = 'e' // → record.Runs
	groupTable   table = 'g' // group → groupRow
	droppedTable table = 'd' // born → nothing
	pieceTable   table = 'p' // born, id → pieceRow
	arrivalTable table = 'a' // born, arrival → id
	lostTable    table = 'l' // born, id → nothing
	usedTable    table = 'u' // region → bitmap
	freeTable    table = 'f' // first page → extent, in format 2 only
)

// pageRows is how many rows background work takes at a time.
const pageRows = 256

func (t table) start() []byte { return []byte{byte(t)} }
func (t table) end() []byte   { return []byte{byte(t) + 1} }

func (t table) number(n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 32), byte(t)), n)
}

// of returns the prefix of a group's rows.
func (t table) of(born record.Seq) []byte { return t.number(uint64(born)) }

func (t table) piece(born record.Seq, id record.BlobID) []byte { return append(t.of(born), id[:]...) }

func arrivalKey(born, arrival record.Seq) []byte {
	return binary.BigEndian.AppendUint64(arrivalTable.of(born), uint64(arrival))
}

func firstNumber(key []byte) uint64  { return binary.BigEndian.Uint64(key[1:]) }
func secondNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[9:]) }
func idOf(key []byte) record.BlobID  { return record.BlobID(key[9:]) }

// successor returns the least key above key.
func successor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// firstID stands for a group in an op.
func firstID(g record.GroupID) record.BlobID { return record.NewBlobID(g, 0, 0) }

func encode(row msgp.Marshaler) []byte {
	b, _ := row.MarshalMsg(nil) // these types have nothing that can fail
	return b
}

func decode(b []byte, row msgp.Unmarshaler) error {
	if _, err := row.UnmarshalMsg(b); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

func getRow(rows disk.Rows, key []byte, row msgp.Unmarshaler) (found bool, err error) {
	var malformed error
	err = rows.Get(key, func(value []byte) { found, malformed = true, decode(value, row) })
	if err != nil {
		return false, err
	}
	return found, malformed
}

// scanRows decodes the rows in [from, to), until yield returns false.
func scanRows[R any, P interface {
	*R
	msgp.Unmarshaler
}](rows disk.Rows, from, to []byte, yield func(key []byte, row R) bool) error {
	var malformed error
	err := rows.Range(from, to)(func(key, value []byte) bool {
		var row R
		malformed = decode(value, P(&row))
		return malformed == nil && yield(key, row)
	})
	if err != nil {
		return err
	}
	return malformed
}
