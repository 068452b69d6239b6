package secret

import (
	"errors"
	"testing"
)

func TestEachStageOfARotationTalksToTheNextAndTheLastRefusesTheFirst(t *testing.T) {
	reread := func(s Secret) Secret { return must(Parse(" \r\n" + string(s.Reveal()))) }
	before := Generate()
	during := reread(must(before.Extended()))
	after := reread(during.Narrowed())
	for i, pair := range [][2]Secret{{before, during}, {during, during}, {during, after}, {after, after}} {
		if err := errors.Join(handshake(pair[0].TLS(), pair[1].TLS()), handshake(pair[1].TLS(), pair[0].TLS())); err != nil {
			t.Errorf("pair %d: %v", i, err)
		}
	}
	leaked := before.TLS()
	leaked.RootCAs = after.TLS().RootCAs
	if handshake(leaked, after.TLS()) == nil || handshake(after.TLS(), before.TLS()) == nil {
		t.Error("a retired secret still connects")
	}
	if during.Digest() != before.Digest() || after.Digest() == before.Digest() {
		t.Error("what is derived must come from the oldest active secret")
	}
	for _, digest := range []uint64{0, before.Digest()} {
		if after.ByDigest()[digest].S3SecretKey("key") != before.S3SecretKey("key") {
			t.Errorf("a key that names the secret %x has changed", digest)
		}
	}
	if _, err := during.Extended(); err == nil {
		t.Error("a second rotation began during the first")
	}
	if _, err := Parse(sample + " Retired"); err == nil {
		t.Error("a file with no active secret was taken")
	}
}
