package mirror

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
)

func TestKeptFilesEndNoRun(t *testing.T) {
	m := &Mirror{stop: func(cause error) { t.Fatal(cause) }}
	for range 2 * mostFailures {
		m.count(t.Context(), api.File{Bucket: "designs", Key: "k"}, gone, kept("its bucket is new"))
	}
	if named := len(m.result.Failed); named != mostKept || m.result.Err() == nil {
		t.Errorf("%d are named, and the run ends with %v", named, m.result.Err())
	}
}

func TestMetadataIsComparedAsText(t *testing.T) {
	if !sameText("café", "=?UTF-8?b?Y2Fmw6k=?=") || sameText("cafe", "=?UTF-8?b?Y2Fmw6k=?=") {
		t.Error("the encoded word is taken for another text than its own")
	}
}

// markTimes is a store that notes when it is asked for a mark.
type markTimes struct {
	mu    sync.Mutex
	times []time.Time
}

func (m *markTimes) Do(r *http.Request) (*http.Response, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r.URL.Query().Has(extension.MarkParam) {
		m.times = append(m.times, time.Now())
	}
	answer := httptest.NewRecorder()
	answer.Header().Set(extension.HistoryHeader, "7-1-00")
	return answer.Result(), nil
}

func (m *markTimes) since(saved time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.times) > 0 && m.times[len(m.times)-1].After(saved)
}

func TestFilesThatHaveJustBeenSavedShareTheirMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		marks := &markTimes{}
		client := s3.New(s3.Options{Region: defaultRegion, BaseEndpoint: new("http://127.0.0.1"), HTTPClient: marks})
		m := &Mirror{From: &Store{Client: client, endpoints: &inTurn{}, datesRise: true}}
		var files sync.WaitGroup
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			files.Go(func() {
				saved := time.Now().Add(-time.Nanosecond)
				if err := m.markAfter(t.Context(), version{age: ripeAge}, markGap); err != nil || !marks.since(saved) {
					t.Errorf("a file has no mark after it: %v", err)
				}
			})
		}
		files.Wait()
		if len(marks.times) > 7 {
			t.Errorf("20 s of saves have made %d marks", len(marks.times))
		}
	})
}
