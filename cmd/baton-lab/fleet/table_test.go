package fleet

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench"
)

func at(seconds float64) time.Time { return time.UnixMilli(int64(1000 * seconds)) }

// steady is the record of a machine whose counters grow alike in each second.
func steady(to float64, grew counters) (lines []second) {
	for from := 0.0; from < to; from++ {
		lines = append(lines, second{at(from), at(from + 1), grew})
	}
	return lines
}

// steadyLoad has, in each of 100 seconds, 100 GETs of 1,000 bytes that all take the same time.
func steadyLoad(wait time.Duration) *bench.Samples {
	s := &bench.Samples{To: 100, Steps: map[bench.SampleGroup][]int64{}, Bytes: map[int64]int64{}}
	for second := range s.To {
		s.Steps[bench.SampleGroup{Second: second}] = append([]int64{wait.Microseconds()}, make([]int64, 99)...)
		s.Bytes[second] = 100_000
		s.Timed = append(s.Timed, bench.TimedCall{Due: time.Unix(second, 0), Kind: "get", Wait: wait, Parts: bench.Parts{1, 2}})
	}
	return s
}

func TestTheTablesAddUpTheMachinesAndHideNoStarvedOne(t *testing.T) {
	server := counters{"server": 0.2, programsCPU: 0.5, networkCPU: 1, stolenCPU: 0.5, idleCPU: 6, sentBytes: 200_000}
	r := &results{
		name: "run",
		seconds: map[string][]second{
			"s1": steady(100, server), "s2": steady(53, server),
			"fed":     steady(100, counters{"gateway": 0.01, stolenCPU: 1, idleCPU: 7}),
			"starved": steady(100, counters{"gateway": 0.03, stolenCPU: 2, idleCPU: 6}),
		},
		paced:    map[string]*bench.Samples{"fed": steadyLoad(3 * time.Millisecond), "starved": steadyLoad(2 * time.Second)},
		links:    map[string][]links{"s1": {{445_000}}, "s2": {{445_000}}},
		verdicts: map[string][]verdict{"fed": {{Operations: 7}}},
		phases: map[string][]countdown{"c": {
			{at(50), settlePhase, 100, nil}, {at(51), settlePhase, 50, nil}, {at(52), settlePhase, 11, nil},
			{at(53), settlePhase, 10, []string{"servers down: [s2]"}}, {at(57), settlePhase, 0, nil},
			{at(80), drainPhase, 10, nil}, {at(81), drainPhase, 5, nil}, {at(82), drainPhase, 40, nil}, {at(84), drainPhase, 15, nil},
		}},
	}
	var d document
	d.addRun(r, false)
	sections := strings.Split(d.String(), "### ")
	for title, rows := range map[string][]string{
		"The runs": {"| Answers checked; problems | 7; **starved: no verdict** |"},
		"Calm, at the fixed rate\n": {
			"| Calls a second; calls that failed; seconds | 200; 0; 45 |",
			"longest, ms | 3; 2,000; 2,000; 2,000 |", "of their CPU | 2; 1 |", "| Without those | 3; 3; 3; 3 |",
			"times from it | 1,000; 5 |", "for each of the clients'; MB/s | 2; 0.4 |", "µs | 2,000; 200; 0 |",
			"stolen; idle | 0.2; 0.3; 1; 0; 0.5; 6 |",
		},
		"Calm, at the fixed rate: one call": {"| A typical get, run | 9; 0 | 3 | 1 | 2 | 0 |"},
		// The dead server adds nothing to the totals once it is dead, and does not pull the median down.
		"The main job: from 5 s before the move to 25 s after\n": {"| 200; 0; 30 |", "µs | 1,267; 200; 0 |", "idle | 0.2; 0.3; 1; 0; 0.5; 6 |"},
		"During the drain\n": {"| 200; 0; 20 |"},
		"Phases": {
			"| The record of s2 stops for 47 s, run | 3 |",
			"settle, run | 0 | 100 | 1 | 3 | 7 | servers down: [s2] |",
			"rebuilt, run | 30 | 40 | 4 | not yet: 15 left | not yet: 15 left |",
		},
	} {
		i := slices.IndexFunc(sections, func(s string) bool { return strings.HasPrefix(s, title) })
		for _, row := range rows {
			if i < 0 || !strings.Contains(sections[i], row) {
				t.Fatalf("%q lacks %q:\n%s", title, row, d.String())
			}
		}
	}
}

func TestARecordThatWasCutShortKeepsItsWholeLines(t *testing.T) {
	var text bytes.Buffer
	for _, line := range steady(3, counters{idleCPU: 1}) {
		if err := json.NewEncoder(&text).Encode(line); err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "s1"+secondsFile)
	if err := os.WriteFile(path, text.Bytes()[:text.Len()-5], 0o600); err != nil {
		t.Fatal(err)
	}
	if lines, err := readLines[second](path); len(lines) != 2 || err != nil {
		t.Errorf("read %d lines and %v, want 2", len(lines), err)
	}
	if _, err := readResults("run", filepath.Dir(path)); err == nil {
		t.Error("a run with no waits has a table")
	}
}

func TestAPlanKeepsEachMachineInOneZoneAndGivesEachProcessItsOwnPorts(t *testing.T) {
	dir := t.TempDir()
	written := plan{
		Controls: []string{"a", "a", "a"}, Servers: []string{"a", "b", "b", "c"}, Gateways: []string{"a"}, Port: 9000, Skew: 3 * time.Second,
	}
	if err := written.write(dir); err != nil {
		t.Fatal(err)
	}
	p, err := readPlan(dir)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, one := range p.processes()[2:] {
		got = append(got, strings.Join([]string{one.name(), one.address(0), one.zone, one.clockAhead.String()}, " "))
	}
	want := []string{"c3 a:9007  0s", "s1 a:9010 z1 -1.5s", "s2 b:9001 z2 -500ms", "s3 b:9004 z2 500ms", "s4 c:9001 z3 1.5s", "g1 a:9013  0s"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if _, err := p.share("d"); err == nil {
		t.Error("a machine outside the plan has a share")
	}
}
