package signing

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"baton.example/baton/client/shared/sigv4"
)

const (
	maxLine     = 4096 // the longest header of a chunk that is accepted
	content     = "a body of several chunks\r\n0\r\n, one of which looks like the end"
	trailerLine = "x-amz-checksum-crc32:AAAAAA=="
)

func chunkedForms() []string {
	return []string{unsignedChunksTrailer, signedChunks, signedChunksTrailer}
}

// encodeChunks signs chunks with the SDK's event stream signer, which signs the same string when an event has no headers.
func encodeChunks(t testing.TB, form string) (string, sigv4.Payload) {
	r := sdkSigned(t, newRequest("key", "", ""), form)
	_, payload, err := verify(serialize(t, r), signingTime())
	must(t, err)
	previous, err := v4.GetSignedRequestSignature(r)
	must(t, err)
	signer := v4.NewStreamSigner(sdkCredentials(), "s3", sigv4.Region, previous)
	var b strings.Builder
	for _, chunk := range append(slices.Collect(slices.Chunk([]byte(content), 26)), nil) {
		fmt.Fprintf(&b, "%x", len(chunk))
		if form != unsignedChunksTrailer {
			previous, err = signer.GetSignature(context.Background(), nil, chunk, signingTime())
			must(t, err)
			fmt.Fprintf(&b, ";chunk-signature=%x", previous)
		}
		b.WriteString("\r\n")
		if chunk != nil {
			fmt.Fprintf(&b, "%s\r\n", chunk)
		}
	}
	if form != signedChunks {
		b.WriteString(trailerLine + "\r\n")
	}
	if form == signedChunksTrailer {
		key := []byte("AWS4secret")
		for _, text := range []string{"20260314", sigv4.Region, "s3", "aws4_request", fmt.Sprintf(
			"AWS4-HMAC-SHA256-TRAILER\n20260314T235930Z\n20260314/us-east-1/s3/aws4_request\n%x\n%x", previous, sha256.Sum256([]byte(trailerLine+"\n")))} {
			mac := hmac.New(sha256.New, key)
			mac.Write([]byte(text))
			key = mac.Sum(nil)
		}
		b.WriteString("x-amz-trailer-signature:" + hex.EncodeToString(key) + "\r\n")
	}
	return b.String() + "\r\n", payload
}

func decodeChunks(encoded string, p sigv4.Payload) (body, trailer string, err error) {
	c := sigv4.NewChunkReader(iotest.HalfReader(strings.NewReader(encoded)), p)
	decoded, err := io.ReadAll(c)
	name, value := c.Trailer()
	return string(decoded), name + ":" + value, err
}

func TestChunksDecode(t *testing.T) {
	for _, form := range chunkedForms() {
		encoded, p := encodeChunks(t, form)
		// Some clients end the trailer's line with a bare newline and then a blank line.
		for _, variant := range []string{encoded, strings.Replace(encoded, trailerLine, trailerLine+"\n", 1)} {
			body, trailer, err := decodeChunks(variant, p)
			if err != nil || body != content || (trailer == trailerLine) != (form != signedChunks) {
				t.Errorf("%s: got %q, %q, %v", form, body, trailer, err)
			}
		}
	}
}

func TestCutOffChunksFail(t *testing.T) {
	for _, form := range chunkedForms() {
		encoded, p := encodeChunks(t, form)
		end := len(strings.TrimSpace(encoded))
		if form == unsignedChunksTrailer {
			end = strings.Index(encoded, trailerLine) // its caller knows whether a trailer is due
		}
		for n := range end {
			if _, _, err := decodeChunks(encoded[:n], p); err == nil {
				t.Errorf("%s: accepted %q", form, encoded[:n])
			}
		}
	}
}

func TestMalformedChunksFail(t *testing.T) {
	_, p := encodeChunks(t, unsignedChunksTrailer)
	for _, encoded := range []string{
		"-1\r\n", "g\r\n", "ffffffffffffffff\r\n", "1\r\nab\r\n0\r\n", "1;chunk-signature=00\r\na\r\n0\r\n", strings.Repeat("0", 2*maxLine),
		"0\r\na:1\r\nb:2\r\n", "0\r\nmore\r\n", "0\r\n" + strings.Repeat("\r\n", 100),
	} {
		if _, _, err := decodeChunks(encoded, p); codeOf(err) != "InvalidRequest" {
			t.Errorf("%.30q: got %v", encoded, err)
		}
	}
}

// checkDecoding requires that signed chunks yield what was signed or an error, and that no form invents bytes.
func checkDecoding(t *testing.T, form, encoded string, p sigv4.Payload) {
	body, trailer, err := decodeChunks(encoded, p)
	forged := form != unsignedChunksTrailer && body != content || form == signedChunksTrailer && trailer != trailerLine
	if len(body) > len(encoded) || err == nil && forged {
		t.Errorf("%s: %q decoded to %q, %q", form, encoded, body, trailer)
	}
}

func TestAlteredChunksFail(t *testing.T) {
	for _, form := range chunkedForms() {
		encoded, p := encodeChunks(t, form)
		for i := range len(encoded) {
			altered := []byte(encoded)
			altered[i] ^= 1
			checkDecoding(t, form, string(altered), p)
		}
	}
}

func FuzzChunkReader(f *testing.F) {
	forms := chunkedForms()
	payloads := make([]sigv4.Payload, len(forms))
	for i, form := range forms {
		var encoded string
		encoded, payloads[i] = encodeChunks(f, form)
		f.Add(uint8(i), encoded)
	}
	f.Fuzz(func(t *testing.T, which uint8, encoded string) {
		i := int(which) % len(forms)
		checkDecoding(t, forms[i], encoded, payloads[i])
	})
}
