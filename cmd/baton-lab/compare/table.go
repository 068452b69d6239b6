package compare

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

// spread is one figure of several runs, in order.
type spread []float64

func spreadOf[T any](runs []T, figure func(T) float64) spread {
	var s spread
	for _, run := range runs {
		s = append(s, figure(run))
	}
	slices.Sort(s)
	return s
}

func (s spread) median() float64 { return (s[(len(s)-1)/2] + s[len(s)/2]) / 2 }

// String gives the median and the range.
func (s spread) String() string {
	switch len(s) {
	case 0:
		return "no figure"
	case 1:
		return number(s[0])
	}
	return fmt.Sprintf("%s (%s to %s)", number(s.median()), number(s[0]), number(s[len(s)-1]))
}

// number keeps at least three digits.
func number(x float64) string {
	if x >= 100 {
		return humanize.Comma(int64(math.Round(x)))
	}
	return fmt.Sprintf("%.3g", x)
}

// printHeading begins a Markdown table.
func printHeading(cells ...string) {
	fmt.Println()
	printRow(cells...)
	fmt.Println(strings.Repeat("|---", len(cells)) + "|")
}

func printRow(cells ...string) { fmt.Println("| " + strings.Join(cells, " | ") + " |") }

// flaws is empty if no call failed and every answer was right.
func flaws(runs ...report) string {
	failed, broken, first := 0, 0, ""
	for _, r := range runs {
		failed, broken = failed+r.Failed, broken+r.History.Broken
		if first == "" && len(r.History.Violations) > 0 {
			first = fmt.Sprintf(", first a %s", r.History.Violations[0].Fault)
		}
	}
	if failed+broken == 0 {
		return ""
	}
	return fmt.Sprintf("; **%d calls failed, %d checks failed%s**", failed, broken, first)
}

// grid is a table with a row for each figure and a column for each store.
type grid struct {
	rows    []string
	figures map[[2]string][]float64 // by row and store
}

func (g *grid) add(row, store string, figure float64) {
	if g.figures == nil {
		g.figures = map[[2]string][]float64{}
	}
	if !slices.Contains(g.rows, row) {
		g.rows = append(g.rows, row)
	}
	at := [2]string{row, store}
	g.figures[at] = append(g.figures[at], figure)
	fmt.Fprintf(os.Stderr, "%s: %s: %s\n", store, row, number(figure))
}

func (g *grid) print(title string, stores []store, remark func(store string) string) {
	heading := []string{title}
	for _, s := range stores {
		heading = append(heading, s.name+remark(s.name))
	}
	printHeading(heading...)
	for _, row := range g.rows {
		cells := []string{row}
		for _, s := range stores {
			cells = append(cells, spread(slices.Sorted(slices.Values(g.figures[[2]string{row, s.name}]))).String())
		}
		printRow(cells...)
	}
}
