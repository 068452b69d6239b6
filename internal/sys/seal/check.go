package seal

import (
	"bytes"
	"encoding/hex"
	"errors"
)

// These answers were computed with OpenSSL.
const (
	knownPlain    = "a known answer"
	knownSealed   = "9774c5e7d06d98efd9f6ab2833031b32ce49f5acc31d88506b481f183da7"
	knownStreamed = "272d96c04e882fbf92dd5d899e8e"
)

// CheckCiphers fails if this build, on this processor, would write what no other can read, or take sound data for rot.
func CheckCiphers() error {
	material, salt := [KeySize]byte{1}, bytes.Repeat([]byte{7}, saltSize)
	sealed := NewKey(material, bytes.NewReader(salt)).Seal("check", []byte(knownPlain))
	streamed := []byte(knownPlain)
	Stream(material).XOR(streamed, streamed, 4101)
	if hex.EncodeToString(sealed[saltSize:]) != knownSealed || hex.EncodeToString(streamed) != knownStreamed {
		return errors.New("AES or SHA-256 gives wrong answers on this machine")
	}
	return nil
}
