package stripe

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// knownAnswer is the XXH64 of all the shards of the sample blob of a size.
type knownAnswer struct {
	k, m, size int
	digest     uint64
}

// knownAnswers has sizes that reach the library's vector code, and its code for the bytes left over.
// They are also the specimens of the format: a change to them means that stored shards can no longer be read.
func knownAnswers() []knownAnswer {
	return []knownAnswer{
		{3, 3, 7, 0xd75f8214a46a7d4c},
		{3, 3, 3*4096 + 100, 0x8a1511f4e443fb4b},
		{5, 4, 5*4096 + 333, 0xe530b9e6b8544bc8},
		{6, 3, 6*4096 + 1, 0xcdd17abc045dee61},
		{12, 6, 12*1024 + 77, 0x5d9d25cabcaccfbf},
	}
}

// SelfTest fails if this build, on this processor, does not make the shards that the format calls for.
// The library promises no particular shards, and has made wrong ones on one kind of processor.
func SelfTest() error {
	var codecs Codecs
	id := record.NewBlobID(1, 2, 3)
	for _, known := range knownAnswers() {
		blob, code := sample(known.size), config.NewCode(known.k, known.m)
		shards, err := codecs.For(code).Encode(nil, id, record.SumBlob(id, blob), blob)
		if err != nil {
			return fmt.Errorf("erasure coding does not work on this machine: %w", err)
		}
		h := xxhash.New()
		for _, s := range shards {
			_, _ = h.Write(s.Data.Bytes()) // it cannot fail
		}
		if h.Sum64() != known.digest {
			return fmt.Errorf("erasure coding does not work on this machine: code %s of %d bytes gives shards with digest %#x, not %#x",
				code, known.size, h.Sum64(), known.digest)
		}
	}
	return nil
}

// sample returns bytes that take every value, with no short period.
func sample(size int) []byte {
	blob := make([]byte, size)
	for i := range blob {
		blob[i] = byte(uint32(i) * 2654435761 >> 24)
	}
	return blob
}
