package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/durable"
	"baton.example/baton/internal/sys/secret"
)

// An archive file is a sequence of records, with big-endian numbers:
//
//	length of the rest: uint32 | CRC32C of the rest: uint32 | kind | body
//
// The first is the header, and the next name the members and the further secrets. Deltas and promises follow in the order in which they were made.
// Each append is one record, and is synced before the next. So a whole record proves that all before it was synced,
// and a bad one that no whole one follows is the end of a write that was never acknowledged.
const (
	headerRecord  = 'h' // format level: uint8 | cluster: 8 bytes | epoch: uint64 | base: uint64 | snapshot
	membersRecord = 'm' // addresses, with blanks between
	secretRecord  = 's' // cluster: 8 bytes
	deltaRecord   = 'd' // the next delta
	batchRecord   = 'b' // the next deltas, each as length: uint32 | delta
	promiseRecord = 'p' // epoch: uint64

	recordPrefix = 8
	headerPrefix = 1 + 8 + 8 + 8
)

// hungAfter is how long a small write may take.
const hungAfter = 5 * time.Second

var (
	errDamaged = errors.New("it is damaged")
	errHangs   = errors.New("its disk hangs")
)

// clusterID tells one cluster's archive from another's.
type clusterID [8]byte

// clusterIDs returns the id of each secret in a file. An archive is stamped with all of them, and opens with any one.
// So it outlasts a rotation, whenever the old secret's line is removed.
func clusterIDs(s secret.Secret) []clusterID { return idsOf(s.All()) }

func idsOf(secrets []secret.Secret) (ids []clusterID) {
	for _, one := range secrets {
		ids = append(ids, clusterID(binary.BigEndian.AppendUint64(nil, one.Digest())))
	}
	return ids
}

// contents is what an archive holds.
type contents struct {
	history
	// promised is the highest epoch that this member has entered. It never enters a lower one.
	promised epoch
	// plain says that the snapshot and the deltas are not sealed. It is settled when the file is first written.
	plain bool
}

// archive is all that a member keeps across restarts.
type archive struct {
	path   string
	stamps []clusterID
	ring   keyfile.Ring
	synced atomic.Pointer[contents]
	failed func(error)               // told of the first write that fails
	due    atomic.Pointer[time.Time] // when the write under way should have ended

	mu   sync.Mutex
	file *os.File
	err  error // after a failed write the file's state is unknown, so no other is tried
}

// openArchive treats a damaged file as a missing one. The config is then recovered from the other members or the servers.
func openArchive(path string, ids []clusterID, ring keyfile.Ring, log *slog.Logger, failed func(error)) (*archive, error) {
	a := &archive{path: path, stamps: ids, ring: ring, failed: failed}
	var c contents
	b, err := os.ReadFile(path)
	if err == nil {
		c, err = parseArchive(b, ids...)
	}
	found := c
	if err == nil {
		err = c.open(ring)
	} else {
		c.plain = ring.Plain
	}
	if errors.Is(err, errDamaged) {
		log.Warn("discarding a damaged copy of the config", "file", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	a.synced.Store(&c)
	// Either write drops a torn tail, and keeps older programs out. A needless new seal would change a stranger's archive.
	if isSealed(found.Snapshot) && ring.IsCurrent(found.Snapshot[len(sealedMark):]) {
		if a.needsNoRewrite(b, found) {
			return a, a.reopen()
		}
		return a, a.writeFile(found)
	}
	return a, a.rewrite(c)
}

// needsNoRewrite reports whether a file has this program's format and stamps, and no torn tail.
func (a *archive) needsNoRewrite(file []byte, found contents) bool {
	rest, ok := bytes.CutPrefix(file, a.head(found))
	for ok && len(rest) > 0 {
		var record []byte
		record, rest, ok = nextRecord(rest)
		ok = ok && record[0] != secretRecord
	}
	return ok
}

// open follows parseArchive. The records have passed their checksums, so one that does not open is not damage.
// A plain archive has sealed deltas if a member of 0.4.0 copied them from etcd before it found the cluster too new.
func (c *contents) open(ring keyfile.Ring) (err error) {
	c.plain, c.Deltas = !isSealed(c.Snapshot), slices.Clone(c.Deltas)
	c.Snapshot, err = openConfig(ring, c.Snapshot)
	for i := 0; i < len(c.Deltas) && err == nil; i++ {
		c.Deltas[i], err = openConfig(ring, c.Deltas[i])
	}
	return err
}

func parseArchive(b []byte, ids ...clusterID) (c contents, err error) {
	header, b, _ := nextRecord(b)
	if len(header) < 2 || header[0] != headerRecord {
		return c, errDamaged
	}
	if level := format.Level(header[1]); level != 1 { // format 1 had the same layout
		if err := format.Check("it", level); err != nil {
			return c, err
		}
	}
	if len(header) < 1+headerPrefix {
		return c, errDamaged
	}
	ours := slices.Contains(ids, clusterID(header[2:10]))
	c.Epoch, c.Base = epoch(binary.BigEndian.Uint64(header[10:])), config.Version(binary.BigEndian.Uint64(header[18:]))
	c.Snapshot = header[1+headerPrefix:]
	for len(b) > 0 {
		record, rest, ok := nextRecord(b)
		if !ok && !holdsRecord(b) {
			break
		}
		b = rest
		switch {
		case ok && record[0] == membersRecord:
			c.Members = strings.Fields(string(record[1:]))
		case ok && record[0] == secretRecord && len(record) == 1+8:
			ours = ours || slices.Contains(ids, clusterID(record[1:]))
		case ok && record[0] == deltaRecord:
			c.Deltas = append(c.Deltas, record[1:])
		case ok && record[0] == batchRecord:
			if c.Deltas, ok = appendFromBatch(c.Deltas, record[1:]); !ok {
				return contents{}, errDamaged
			}
		case ok && record[0] == promiseRecord && len(record) == 1+8:
			c.promised = epoch(binary.BigEndian.Uint64(record[1:]))
		default:
			return contents{}, errDamaged
		}
	}
	if !ours {
		return contents{}, errors.New("it belongs to a cluster with another secret")
	}
	return c, nil
}

func checksum(b []byte) uint32 { return crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)) }

// nextRecord returns the kind and body of the first record in b, if that is whole, and what follows it.
func nextRecord(b []byte) (record, rest []byte, ok bool) {
	if len(b) < recordPrefix {
		return nil, nil, false
	}
	n, sum, b := int(binary.BigEndian.Uint32(b)), binary.BigEndian.Uint32(b[4:]), b[recordPrefix:]
	if n > len(b) {
		return nil, nil, false
	}
	if n == 0 || checksum(b[:n]) != sum {
		return nil, b[n:], false
	}
	return b[:n:n], b[n:], true
}

// holdsRecord reports whether a whole record begins anywhere in b.
func holdsRecord(b []byte) bool {
	kinds := []byte{membersRecord, secretRecord, deltaRecord, batchRecord, promiseRecord}
	for ; len(b) > recordPrefix; b = b[1:] {
		if !slices.Contains(kinds, b[recordPrefix]) {
			continue
		}
		if _, _, ok := nextRecord(b); ok {
			return true
		}
	}
	return false
}

func appendRecord(b []byte, kind byte, body ...[]byte) []byte {
	start := len(b)
	b = append(append(b, make([]byte, recordPrefix)...), kind)
	for _, part := range body {
		b = append(b, part...)
	}
	record := b[start+recordPrefix:]
	binary.BigEndian.PutUint32(b[start:], uint32(len(record)))
	binary.BigEndian.PutUint32(b[start+4:], checksum(record))
	return b
}

func number[T epoch | config.Version](n T) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(n))
}

func (a *archive) storedForm(plain []byte) []byte {
	if a.contents().plain {
		return plain
	}
	return sealConfig(a.ring, plain)
}

func (a *archive) storedForms(deltas [][]byte) (stored [][]byte) {
	for _, delta := range deltas {
		stored = append(stored, a.storedForm(delta))
	}
	return stored
}

func appendDeltas(b []byte, deltas [][]byte) []byte {
	for _, delta := range deltas {
		b = appendRecord(b, deltaRecord, delta)
	}
	return b
}

func batchOf(deltas [][]byte) (body []byte) {
	for _, delta := range deltas {
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(delta))), delta...)
	}
	return body
}

func appendFromBatch(deltas [][]byte, body []byte) (_ [][]byte, ok bool) {
	for len(body) >= 4 {
		end := 4 + int(binary.BigEndian.Uint32(body))
		if end > len(body) {
			break
		}
		deltas, body = append(deltas, body[4:end:end]), body[end:]
	}
	return deltas, len(body) == 0
}

// contents returns only what has been synced.
func (a *archive) contents() contents { return *a.synced.Load() }

// change runs write on a copy of the contents, and publishes the copy only if write succeeds.
func (a *archive) change(write func(*contents) error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.err != nil {
		return a.err
	}
	c := a.contents()
	defer a.allow(0)()
	if err := write(&c); err != nil {
		a.err = fmt.Errorf("writing the config: %w", err)
		a.failed(a.err)
		return a.err
	}
	a.synced.Store(&c)
	return nil
}

// allow gives the write under way the time that a slow disk takes for so many bytes.
func (a *archive) allow(bytes int) (ended func()) {
	due := time.Now().Add(hungAfter + time.Duration(bytes>>20)*time.Second)
	a.due.Store(&due)
	return func() { a.due.Store(nil) }
}

func (a *archive) hangs() bool {
	due := a.due.Load()
	return due != nil && time.Now().After(*due)
}

func (a *archive) promise(e epoch) error {
	return a.change(func(c *contents) error {
		assert.That(e >= c.promised, "promised epoch %d >= the earlier %d", e, c.promised)
		c.promised = e
		return a.extend(appendRecord(nil, promiseRecord, number(e)))
	})
}

func (a *archive) append(deltas [][]byte) error {
	return a.change(func(c *contents) error {
		c.Deltas = append(c.Deltas, deltas...)
		return a.extend(appendRecord(nil, batchRecord, batchOf(a.storedForms(deltas))))
	})
}

func (a *archive) replace(h history) error {
	return a.change(func(c *contents) error {
		c.history, c.Deltas = h, slices.Clip(h.Deltas)
		return a.rewrite(*c)
	})
}

// compact puts a snapshot in the place of the deltas up to its version. It ignores a version that is not among them.
func (a *archive) compact(v config.Version, snapshot []byte) error {
	return a.change(func(c *contents) error {
		if v <= c.Base || v > c.version() {
			return nil
		}
		c.Base, c.Snapshot, c.Deltas = v, snapshot, slices.Clone(c.Deltas[v-c.Base:])
		return a.rewrite(*c)
	})
}

func (a *archive) extend(records []byte) error {
	defer a.allow(len(records))()
	if _, err := a.file.Write(records); err != nil {
		return err
	}
	return a.file.Sync()
}

func (a *archive) rewrite(c contents) error {
	c.Snapshot, c.Deltas = a.storedForm(c.Snapshot), a.storedForms(c.Deltas)
	return a.writeFile(c)
}

// head returns the records that come before any delta or promise.
func (a *archive) head(c contents) []byte {
	b := appendRecord(nil, headerRecord, []byte{byte(format.Newest)}, a.stamps[0][:], number(c.Epoch), number(c.Base), c.Snapshot)
	b = appendRecord(b, membersRecord, []byte(strings.Join(c.Members, " ")))
	for _, id := range a.stamps[1:] {
		b = appendRecord(b, secretRecord, id[:])
	}
	return b
}

// writeFile takes the snapshot and the deltas in their stored form.
func (a *archive) writeFile(c contents) error {
	b := appendDeltas(appendRecord(a.head(c), promiseRecord, number(c.promised)), c.Deltas)
	defer a.allow(len(b))()
	if err := durable.WriteFile(a.path, b); err != nil {
		return err
	}
	return a.reopen()
}

// reopen prepares for appends. It syncs the file, whose last append may be that of a process that was killed.
func (a *archive) reopen() (err error) {
	_ = a.file.Close() // all of it is synced; it is nil at first
	a.file, err = os.OpenFile(a.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return a.file.Sync()
}

func (a *archive) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	_ = a.file.Close()
	a.err = os.ErrClosed
}
