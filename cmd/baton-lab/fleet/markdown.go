package fleet

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// document is some tables. They, their rows and their columns come in the order in which they were first set.
type document struct{ tables []*table }

type table struct {
	title         string
	rows, columns []string
	cells         map[[2]string]string
}

func (d *document) set(title, row, column, cell string) {
	i := slices.IndexFunc(d.tables, func(t *table) bool { return t.title == title })
	if i < 0 {
		i, d.tables = len(d.tables), append(d.tables, &table{title: title, cells: map[[2]string]string{}})
	}
	t := d.tables[i]
	t.rows, t.columns = distinct(append(t.rows, row)), distinct(append(t.columns, column))
	t.cells[[2]string{row, column}] = strings.NewReplacer("|", `\|`, "\n", " ").Replace(cell)
}

func (d *document) String() string {
	var text strings.Builder
	for _, t := range d.tables {
		fmt.Fprintf(&text, "### %s\n\n| | %s |\n|%s\n", t.title, strings.Join(t.columns, " | "), strings.Repeat("---|", len(t.columns)+1))
		for _, row := range t.rows {
			cells := []string{row}
			for _, column := range t.columns {
				cells = append(cells, t.cells[[2]string{row, column}])
			}
			fmt.Fprintf(&text, "| %s |\n", strings.Join(cells, " | "))
		}
		text.WriteString("\n")
	}
	return text.String()
}

// number keeps about three digits, and all of a whole number's.
func number(x float64) string {
	digits := 0
	if x > -10 && x < 10 {
		digits = 2
	} else if x > -100 && x < 100 {
		digits = 1
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(x, 'f', digits, 64), 64)
	return humanize.Commaf(rounded)
}

func join(values ...float64) string {
	words := make([]string, len(values))
	for i, x := range values {
		words[i] = number(x)
	}
	return strings.Join(words, "; ")
}
