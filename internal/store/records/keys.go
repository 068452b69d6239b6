package records

import (
	"bytes"
	"encoding/binary"
	"strings"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
)

// table is the first byte of a key in the index. Numbers in keys are big-endian, so that they sort.
type table byte

const (
	namedByRows  table = 'a' // file key, the id of a blob or an upload, the end of the row's name: nothing
	unfinished   table = 'j' // file key: missingRow
	oldBlobs     table = 'b' // format 1's, and emptied at the upgrade
	changes      table = 'c' // seq: changeRow
	deadBodies   table = 'd' // lane, position: place
	entries      table = 'e' // file key: entryRow
	formats      table = 'f' // the format, as one byte
	segments     table = 'g' // lane, number: segmentRow
	runs         table = 'h' // record.Runs
	chunks       table = 'k' // file key, blob id, index: the place of a chunk from format 1
	oldLoose     table = 'l' // like oldBlobs
	marks        table = 'm' // tick: markRow
	values       table = 'n' // name: data
	scrubbed     table = 'r' // the key from which the scrubber goes on, or nothing
	state        table = 's' // stateRow
	tombstones   table = 't' // file key: tombstoneRow
	notes        table = 'u' // time, first blob id: record.Note
	rangeDeletes table = 'v' // a number that grows: rangeDeleteRow
	missingRows  table = 'w' // file key: missingRow
	lostFiles    table = 'x' // file key: missingRow
	sizes        table = 'z' // bucket: sizeRow
)

func (t table) start() []byte { return []byte{byte(t)} }
func (t table) end() []byte   { return []byte{byte(t) + 1} }

func (t table) all(rows disk.Rows) disk.Range { return rows.Range(t.start(), t.end()) }

func (t table) number(n uint64) []byte { return binary.BigEndian.AppendUint64(t.start(), n) }

func numberOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// A name's zero bytes are escaped and its end is marked, so that keys sort by name whatever follows it.
const (
	escapedZero = "\x00\xff"
	endOfName   = "\x00\x01"
)

func (t table) key(k record.Key) []byte {
	b := append(make([]byte, 0, 1+8+len(k.Name)+len(endOfName)), byte(t))
	b = binary.BigEndian.AppendUint64(b, uint64(k.Bucket))
	return append(append(b, strings.ReplaceAll(k.Name, "\x00", escapedZero)...), endOfName...)
}

func (t table) keys(keys []record.Key) [][]byte {
	all := make([][]byte, len(keys))
	for i, k := range keys {
		all[i] = t.key(k)
	}
	return all
}

func valueKey(name string) []byte { return append(values.start(), name...) }

// bucketEnd returns the least key above those of a bucket.
func (t table) bucketEnd(b record.BucketID) []byte { return prefixEnd(t.number(uint64(b))) }

// prefixEnd returns the least key above all that have the prefix, which starts with a table.
func prefixEnd(prefix []byte) []byte {
	n := len(prefix)
	for prefix[n-1] == 0xff {
		n--
	}
	return append(bytes.Clone(prefix[:n-1]), prefix[n-1]+1)
}

// parseKey undoes table.key, and returns what follows.
func parseKey(key []byte) (k record.Key, rest []byte) {
	name, rest, _ := bytes.Cut(key[9:], []byte(endOfName))
	return record.Key{Bucket: record.BucketID(numberOf(key)), Name: strings.ReplaceAll(string(name), escapedZero, "\x00")}, rest
}
