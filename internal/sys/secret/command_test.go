package secret

import (
	"context"
	"strings"
	"testing"
	"time"
)

func TestACommandGivesASecretOnlyIfItSucceeds(t *testing.T) {
	want := Generate()
	t.Setenv("PRINTED", string(want.Reveal()))
	if got, err := FromCommand(t.Context(), `echo "$PRINTED"`); err != nil || got.Digest() != want.Digest() {
		t.Fatalf("another secret, or the error %v", err)
	}
	for command, says := range map[string]string{
		`echo "$PRINTED"; exit 3`: "exit status 3", "true": "too weak", "yes": "more than 4096 bytes",
	} {
		if _, err := FromCommand(t.Context(), command); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: got %v, want %q", command, err, says)
		}
	}
}

func TestACommandThatHangsIsEnded(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := FromCommand(ctx, "sleep 3600"); err == nil || !strings.Contains(err.Error(), "deadline") {
		t.Errorf("got %v", err)
	}
}
