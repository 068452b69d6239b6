package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"

	"baton.example/baton/internal/proto/record"
)

// A push is a blob's bytes, which a gateway sends to a holder ahead of any order to store them (rules G4 and G5).

//msgp:vartuple PutPush
//msgp:ignore Suggestion

// PushName has a group, a random number for the upload, and a blob's place in that. Only a gateway and the servers know it.
type PushName [16]byte

// NewPushName returns the name of an upload's first push.
func NewPushName(group record.GroupID, random uint64) (n PushName) {
	binary.BigEndian.PutUint32(n[:], uint32(group))
	binary.BigEndian.PutUint64(n[4:], random)
	return n
}

// Group returns the group to whose holders the upload is pushed.
func (n PushName) Group() record.GroupID { return record.GroupID(binary.BigEndian.Uint32(n[:])) }

// OfBlob returns the name of the same upload's push of another blob.
func (n PushName) OfBlob(index int) PushName {
	binary.BigEndian.PutUint32(n[12:], uint32(index))
	return n
}

func (n PushName) String() string { return hex.EncodeToString(n[:]) }

// ParsePushName undoes String.
func ParsePushName(text string) (n PushName, ok bool) {
	decoded, err := hex.DecodeString(text)
	copy(n[:], decoded)
	return n, err == nil && len(decoded) == len(n)
}

// PutPush orders a PutCopy whose bytes are those of a push. The holder answers Awaited if they may yet come, and Absent if not.
type PutPush struct {
	Copy PutCopy
	Name PushName
	Size int64
	// MAC is that of the sender's own copy under Key, which is new, and which no gateway sees. Checksums are easy to forge,
	// so with only those a gateway could give a blob copies that differ.
	Key PushKey
	MAC [16]byte
}

// PushKey is a key for one blob's MAC.
type PushKey [16]byte

// MAC is GMAC, which takes a fifth as long as SHA-256.
func (k PushKey) MAC(data []byte) (mac [16]byte) {
	block, _ := aes.NewCipher(k[:]) // it fails only for a key of another size
	gcm, _ := cipher.NewGCM(block)  // it fails only for another cipher
	gcm.Seal(mac[:0], make([]byte, gcm.NonceSize()), nil, data)
	return mac
}

// Suggestion asks a gateway to push the blobs of an upload of some size to the holders at some endpoints.
type Suggestion struct {
	Name      PushName
	Size      int64
	Endpoints []string
}

// String returns the header of a reservation's answer.
func (s *Suggestion) String() string {
	return s.Name.String() + " " + strconv.FormatInt(s.Size, 10) + " " + strings.Join(s.Endpoints, " ")
}

// ParseSuggestion undoes String. It returns nil for any other text.
func ParseSuggestion(text string) *Suggestion {
	fields := strings.Fields(text)
	if len(fields) < 3 {
		return nil
	}
	name, ok := ParsePushName(fields[0])
	size, err := strconv.ParseInt(fields[1], 10, 64)
	if !ok || err != nil {
		return nil
	}
	return &Suggestion{name, size, fields[2:]}
}
