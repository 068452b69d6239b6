package test

import (
	"bytes"
	endian "encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/check/remains"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/store/seglog"
	"baton.example/baton/internal/sys/seal"
	"baton.example/baton/internal/sys/secret"
)

// This reads a server's files as somebody would who has its disks and the secret. It asks no store, so it also reads
// what a store has dropped and not erased.

// newSearch returns a search that sees through the cluster's encryption.
func (c *cluster) newSearch() *remains.Search {
	search := remains.New(1)
	search.Decrypt = c.decrypt
	return search
}

// openConfigs returns the snapshots and deltas that are sealed in a control member's file. The archive has their lengths as big-endian
// numbers a little before them, and etcd as varints just before.
func openConfigs(ring keyfile.Ring, file []byte) (plain []byte) {
	mark := []byte("\xc1sealed\xc1")
	for at := 0; ; at += len(mark) {
		next := bytes.Index(file[at:], mark)
		if next < 0 {
			return plain
		}
		at += next
		var ends []int
		for back := 1; back <= min(at, 40); back++ {
			n := int(endian.BigEndian.Uint32(file[at-back:]))
			short, _ := endian.Uvarint(file[at-back : at])
			ends = append(ends, at-back+4+n, at-back+8+n, at+int(uint32(short)))
		}
		for _, end := range ends {
			if end > at+len(mark) && end <= len(file) {
				opened, _ := ring.Open("config", file[at+len(mark):end])
				plain = append(plain, opened...)
			}
		}
	}
}

// decrypt returns a store's file with plain bytes in place of their ciphertext, and of any other file what is sealed in it.
func (c *cluster) decrypt(path string, stored []byte) []byte {
	folder, inIndex := strings.CutSuffix(filepath.Dir(path), "/index")
	wraps, _ := os.ReadFile(filepath.Join(folder, keyfile.FileName)) // a plain folder has none
	secrets, err := secret.Load(c.SecretFile)
	must(c.t, err)
	key, err := keyfile.Peek(wraps, keyfile.RingOf(secrets, false))
	must(c.t, err)
	if key == nil {
		return openConfigs(keyfile.RingOf(secrets, false), stored)
	}
	file := slices.Clone(stored)
	switch name := filepath.Base(path); {
	case inIndex:
		decryptIndexFile(key, file)
	case strings.HasSuffix(name, ".seg"):
		decryptSegment(key, file)
	case strings.HasPrefix(name, "data-"):
		for at := 0; at+disk.PageSize <= len(file); at += disk.PageSize {
			decryptPiece(key, file, at)
		}
	default:
		return nil
	}
	return file
}

// openInPlace returns the plain bytes too, or nil if the seal does not open.
func openInPlace(key *seal.Key, use seal.Use, sealed []byte) []byte {
	const saltSize = 24
	plain, err := key.Open(use, sealed)
	if err == nil {
		copy(sealed[saltSize:], plain)
	}
	return plain
}

// fieldsOf decodes a struct that MessagePack has as an array.
func fieldsOf(encoded []byte) []any {
	decoded, _, _ := msgp.ReadIntfBytes(encoded)
	fields, _ := decoded.([]any)
	return fields
}

// numberIn returns one field of such a struct.
func numberIn(fields any, i int) int {
	number := fields.([]any)[i]
	if small, ok := number.(int64); ok {
		return int(small)
	}
	return int(number.(uint64))
}

func decryptIndexFile(key *seal.Key, file []byte) {
	if len(file) < disk.PageSize {
		return
	}
	if stream := openInPlace(key, "index file", file[:seal.KeySize+seal.Overhead]); stream != nil {
		seal.Stream(stream).XOR(file[disk.PageSize:], file[disk.PageSize:], 0)
	}
}

func decryptSegment(key *seal.Key, file []byte) {
	const bodies, carriedBodies = 6, 10 // among the fields of a batch
	for rest := file[min(seglog.HeaderSize, len(file)):]; len(rest) >= seglog.FrameOverhead; {
		metaSize, dataSize := int(endian.LittleEndian.Uint32(rest[8:])), int(endian.LittleEndian.Uint32(rest[12:]))
		if rest = rest[seglog.FrameOverhead:]; metaSize+dataSize > len(rest) {
			return
		}
		meta, data := fieldsOf(openInPlace(key, "frame meta", rest[:metaSize])), rest[metaSize:][:dataSize]
		rest = rest[metaSize+dataSize:]
		if openInPlace(key, "inline body", data) != nil || len(meta) <= carriedBodies {
			continue
		}
		for _, place := range slices.Concat(meta[bodies].([]any), meta[carriedBodies].([]any)) {
			openInPlace(key, "inline body", data[numberIn(place, 1):][:numberIn(place, 2)])
		}
	}
}

// decryptPiece decrypts the piece whose header is at an offset, if one is.
func decryptPiece(key *seal.Key, file []byte, at int) {
	const prefixSize, extentsField = 16, 4
	page := file[at:][:disk.PageSize]
	headerSize := prefixSize + int(endian.LittleEndian.Uint16(page[6:]))
	if !bytes.HasPrefix(page, []byte("BPPC")) || headerSize > len(page) {
		return
	}
	header := openInPlace(key, "piece header", page[prefixSize:headerSize])
	if header == nil {
		return
	}
	extents := fieldsOf(header[seal.KeySize:])[extentsField].([]any)
	skipped, done := headerSize, 0
	for _, extent := range extents {
		from := at + (numberIn(extent, 0)-numberIn(extents[0], 0))*disk.PageSize + skipped
		size := numberIn(extent, 1)*disk.PageSize - skipped
		if from >= 0 && from+size <= len(file) {
			seal.Stream(header).XOR(file[from:], file[from:from+size], int64(done))
		}
		skipped, done = 0, done+size
	}
}
