package compare

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/check/bench"
)

func TestAStoreHasVariablesAndFlags(t *testing.T) {
	s, err := parseStore("old=BATON=/tmp/old ./start.sh -- --client routing")
	if err != nil || s.name != "old" || !slices.Equal(s.command, []string{"BATON=/tmp/old", "./start.sh"}) || !slices.Equal(s.benchFlags, []string{"--client", "routing"}) {
		t.Fatalf("%+v, %v", s, err)
	}
	for _, text := range []string{"./start.sh", "=x", "a/b=x", "a="} {
		if _, err := parseStore(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestAScriptThatFailsIsQuotedAndLeavesNothing(t *testing.T) {
	r := runner{dir: t.TempDir()}
	_, err := r.start(t.Context(), store{name: "x", command: []string{"sh", "-c", "echo no such program"}})
	if left, _ := os.ReadDir(r.dir); err == nil || !strings.Contains(err.Error(), "no such program") || len(left) > 0 {
		t.Fatalf("%v, and %v is left", err, left)
	}
}

func TestSpread(t *testing.T) {
	if got := spreadOf([]float64{3000, 1.234, 20, 40}, func(x float64) float64 { return x }).String(); got != "30 (1.23 to 3,000)" {
		t.Fatal(got)
	}
}

func TestThePlotPutsEachSecondWhereItBelongs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "demo.json")
	demo := `{"boundary": "2030-01-01T00:00:01.5Z", "load": {"began": "2030-01-01T00:00:00Z",
		"by_second": [{"count": 0}, {"count": 1, "max_ms": 0.1}, {"count": 1, "max_ms": 100000}]}}`
	if err := os.WriteFile(path, []byte(demo), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := readSeries("<Baton>=" + path)
	if err != nil {
		t.Fatal(err)
	}
	var svg struct {
		Line struct {
			Points string `xml:"points,attr"`
		} `xml:"polyline"`
	}
	err = xml.Unmarshal([]byte(draw("a & b", []series{s}, func(w bench.Waits) float64 { return w.Max })), &svg)
	if err != nil || svg.Line.Points != "173,345 194,45 " {
		t.Fatalf("%q, %v", svg.Line.Points, err)
	}
}
