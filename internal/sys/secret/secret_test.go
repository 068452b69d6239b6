package secret

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const sample = "3f9c1b7e5a2d4860c7e1f3a5b9d20486"

func load(t *testing.T, content string, mode os.FileMode) (Secret, error) {
	path := filepath.Join(t.TempDir(), "secret")
	if err := errors.Join(os.WriteFile(path, []byte(content), mode), os.Chmod(path, mode)); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestTypedFilesWorkLikeCleanOnes(t *testing.T) {
	want := must(Parse(sample)).Key("k")
	for _, content := range []string{sample + "\n", "\ufeff" + sample + "\r\n", "\n  " + sample + " \t\n\n"} {
		if s, err := load(t, content, 0o600); err != nil || !bytes.Equal(s.Key("k"), want) {
			t.Errorf("%q: another key, or %v", content, err)
		}
	}
}

func TestBadFilesAreRefused(t *testing.T) {
	for _, c := range []struct {
		content string
		mode    os.FileMode
		problem string
	}{
		{"", 0o600, "too weak"},
		{sample[1:], 0o600, "too weak"},
		{strings.Repeat("abc", 20), 0o600, "too weak"},
		{sample + "\n" + sample, 0o600, "one word"},
		{"\xff\xfe" + strings.Join(strings.Split(sample, ""), "\x00"), 0o600, "UTF-8"},
		{strings.Repeat(sample, 200), 0o600, "longer than"},
		{sample, 0o644, "chmod 600"},
	} {
		if _, err := load(t, c.content, c.mode); err == nil || !strings.Contains(err.Error(), c.problem) || strings.Contains(err.Error(), sample[1:]) {
			t.Errorf("%.40q: got %v, expected %q without the secret", c.content, err, c.problem)
		}
	}
}

// A change here would lock every existing cluster's clients out.
func TestDerivationIsStable(t *testing.T) {
	access, key := must(Parse(sample)).S3Credentials()
	if access != "BATONS5LD6PE7ZSKTOSU" || key != "42623fd29a84323f8ff955470229406d0196e1a9" {
		t.Errorf("got %s, %s", access, key)
	}
}

func TestKeysDifferByPurposeAndSecret(t *testing.T) {
	a, b := Generate(), Generate()
	if bytes.Equal(a.Key("x"), a.Key("y")) || bytes.Equal(a.Key("x"), b.Key("x")) || bytes.Equal(a.Key("tls ca"), a.derive("tls ca")) {
		t.Error("two keys are the same")
	}
}

func TestPrintingHidesTheSecret(t *testing.T) {
	holder := struct{ s Secret }{must(Parse(sample))}
	if printed := fmt.Sprintf("%v %+v %#v", holder, holder, holder); strings.Contains(printed, sample) {
		t.Error(printed)
	}
}

// handshake returns the server's verdict.
func handshake(client, server *tls.Config) error {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	c := must(net.Dial("tcp", l.Addr().String()))
	defer c.Close()
	s := must(l.Accept())
	defer s.Close()
	go func() { _ = tls.Client(c, client).Handshake() }()
	return tls.Server(s, server).Handshake()
}

func TestOnlyHoldersConnectWhateverTheirClocks(t *testing.T) {
	ours := Generate()
	past, future := ours.TLS(), must(Parse(string(ours.Reveal()))).TLS()
	past.Time = func() time.Time { return time.Unix(0, 0) }
	future.Time = func() time.Time { return time.Now().AddDate(200, 0, 0) }
	if err := errors.Join(handshake(past, future), handshake(future, past)); err != nil {
		t.Error(err)
	}

	foreign, anonymous, outdated := ours.TLS(), ours.TLS(), ours.TLS()
	foreign.Certificates, anonymous.Certificates = Generate().TLS().Certificates, nil
	outdated.MinVersion, outdated.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for name, client := range map[string]*tls.Config{"foreign": foreign, "anonymous": anonymous, "TLS 1.2": outdated} {
		if handshake(client, ours.TLS()) == nil {
			t.Errorf("a %s client connected", name)
		}
	}
	if handshake(ours.TLS(), foreign) == nil {
		t.Error("a client trusted a foreign server")
	}
}
