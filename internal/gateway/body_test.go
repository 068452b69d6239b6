package gateway

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/iotest"

	"baton.example/baton/internal/sys/buffer"
)

// newBody returns a body of random content, and checks at the test's end that it has freed all its memory.
func newBody(t *testing.T, size int, length, limit int64) (*body, []byte) {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	b := &body{
		from: iotest.HalfReader(bytes.NewReader(content)), length: length,
		pool: buffer.NewChecked(), share: &share{budget: newBudget(limit)},
	}
	t.Cleanup(func() {
		b.close()
		if err := b.pool.Leaks(); err != nil {
			t.Error(err)
		}
	})
	return b, content
}

func yields(t *testing.T, b *body, want []byte) {
	r, err := b.open()
	if err != nil {
		t.Error(err)
		return
	}
	if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, want) {
		t.Errorf("an attempt reads %d bytes of %d, and %v", len(got), len(want), err)
	}
}

func TestEveryAttemptReadsAllOfABodyThatIsKept(t *testing.T) {
	const size = 2*maxBlock + 1000
	for name, test := range map[string]struct{ length, announced int64 }{
		"a known length": {size, size}, "chunks with framing": {-1, size - 3*extraBlock}, "no length at all": {-1, -1},
	} {
		t.Run(name, func(t *testing.T) {
			b, content := newBody(t, size, test.length, MaxKept)
			if lead, err := b.lead(100); err != nil || !bytes.Equal(lead, content[:100]) || !b.keep(test.announced) {
				t.Fatalf("the lead has %d bytes, and %v", len(lead), err)
			}
			var attempts sync.WaitGroup
			for range 3 {
				attempts.Go(func() { yields(t, b, content) })
			}
			attempts.Wait()
		})
	}
}

func TestABodyThatOutgrowsTheBudgetGoesWholeToOneAttempt(t *testing.T) {
	b, content := newBody(t, maxBlock, -1, 4*extraBlock)
	behind, err := b.open()
	if err != nil || !b.keep(-1) {
		t.Fatal("it is not kept at first:", err)
	}
	yields(t, b, content)
	if got, err := io.ReadAll(behind); !errors.Is(err, errNotKept) || !bytes.HasPrefix(content, got) {
		t.Errorf("the other reads %d bytes, and %v", len(got), err)
	}
	if _, err := b.open(); !errors.Is(err, errNotKept) {
		t.Errorf("a third begins with %v", err)
	}
}

func TestABucketHoldsNoMoreThanItLeavesFree(t *testing.T) {
	b := newBudget(100)
	greedy, other := &share{budget: b, bucket: "greedy"}, &share{budget: b, bucket: "other"}
	for _, s := range []*share{greedy, other} {
		for range 100 {
			s.take(1)
		}
	}
	if greedy.bytes != 50 || other.bytes != 25 {
		t.Errorf("they hold %d and %d", greedy.bytes, other.bytes)
	}
	greedy.release()
	other.release()
	if b.inUse() != 0 || len(b.byBucket) != 0 {
		t.Errorf("%d bytes stay in use, by %v", b.inUse(), b.byBucket)
	}
}
