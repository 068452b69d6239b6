package compare

import (
	"cmp"
	"encoding/json"
	"fmt"
	"html"
	"io"
	"math"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
)

// The plot's area, in pixels. The waits run up it from 0.1 ms to 100 s, in decades.
const (
	plotLeft, plotRight       = 70, 690
	plotTop, plotBottom       = 45, 345
	lowestDecade, plotDecades = -1, 6
)

// series is one run's waits, by second.
type series struct {
	name    string
	first   float64 // when the first second began, from the boundary
	seconds []bench.Waits
}

func plotCommand() *cobra.Command {
	var title, figure string
	figures := map[string]func(bench.Waits) float64{
		"p50": func(w bench.Waits) float64 { return w.P50 }, "p99": func(w bench.Waits) float64 { return w.P99 },
		"p99.9": func(w bench.Waits) float64 { return w.P999 }, "max": func(w bench.Waits) float64 { return w.Max },
	}
	cmd := &cobra.Command{
		Use: "plot NAME=FILE...", Short: "Draw waits over time as SVG, from the JSON of baton bench --boundary or baton demo", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if figures[figure] == nil {
				return fmt.Errorf("--figure takes p50, p99, p99.9 or max, not %q", figure)
			}
			var all []series
			for _, arg := range args {
				s, err := readSeries(arg)
				if err != nil {
					return err
				}
				all = append(all, s)
			}
			_, err := io.WriteString(cmd.OutOrStdout(), draw(cmp.Or(title, "The "+figure+" wait of the requests due in each second"), all, figures[figure]))
			return err
		},
	}
	cmd.Flags().StringVar(&title, "title", "", "the title")
	cmd.Flags().StringVar(&figure, "figure", "p99", "p50, p99, p99.9 or max")
	return cmd
}

func readSeries(arg string) (series, error) {
	name, path, _ := strings.Cut(arg, "=")
	text, err := os.ReadFile(path)
	if err != nil {
		return series{}, fmt.Errorf("%q is not NAME=FILE: %w", arg, err)
	}
	var file struct {
		bench.Result
		Load     *bench.Result // where baton demo puts it
		Boundary time.Time
	}
	if err := json.Unmarshal(text, &file); err != nil {
		return series{}, fmt.Errorf("%s: %w", path, err)
	}
	result := cmp.Or(file.Load, &file.Result)
	if file.Boundary.IsZero() || len(result.BySecond) == 0 {
		return series{}, fmt.Errorf("%s has no boundary, or no waits by second", path)
	}
	return series{name: name, first: result.Began.Sub(file.Boundary).Seconds(), seconds: result.BySecond}, nil
}

func draw(title string, all []series, figure func(bench.Waits) float64) string {
	colours := []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}
	from, to := -bench.SpanBefore.Seconds(), bench.SpanAfter.Seconds()
	x := func(second float64) float64 { return plotLeft + (second-from)/(to-from)*(plotRight-plotLeft) }
	y := func(ms float64) float64 {
		return plotBottom - min(max(math.Log10(ms)-lowestDecade, 0), plotDecades)/plotDecades*(plotBottom-plotTop)
	}
	var svg strings.Builder
	text := func(x, y float64, anchor, colour, words string) {
		fmt.Fprintf(&svg, "<text x='%.0f' y='%.0f' text-anchor='%s' fill='%s'>%s</text>\n", x, y, anchor, colour, html.EscapeString(words))
	}
	svg.WriteString("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 900 395' font-family='sans-serif' font-size='13'>\n<rect width='900' height='395' fill='white'/>\n")
	text(plotLeft, 24, "start", "black", title)
	text((plotLeft+plotRight)/2, plotBottom+40, "middle", "#444", "seconds from the fault")
	for decade := lowestDecade; decade <= lowestDecade+plotDecades; decade++ {
		ms := math.Pow10(decade)
		fmt.Fprintf(&svg, "<path d='M%d %.0fH%d' stroke='#ddd'/>\n", plotLeft, y(ms), plotRight)
		label := fmt.Sprint(ms, " ms")
		if ms >= 1000 {
			label = fmt.Sprint(ms/1000, " s")
		}
		text(plotLeft-8, y(ms)+4, "end", "#444", label)
	}
	for second := from; second <= to; second += 5 {
		fmt.Fprintf(&svg, "<path d='M%.0f %dV%d' stroke='#ddd'/>\n", x(second), plotTop, plotBottom)
		text(x(second), plotBottom+18, "middle", "#444", fmt.Sprint(second))
	}
	for i, s := range all {
		colour := colours[i%len(colours)]
		fmt.Fprintf(&svg, "<polyline fill='none' stroke='%s' stroke-width='2' points='", colour)
		for n, waits := range s.seconds {
			if middle := s.first + float64(n) + 0.5; middle >= from && middle <= to && waits.Count > 0 {
				fmt.Fprintf(&svg, "%.0f,%.0f ", x(middle), y(figure(waits)))
			}
		}
		svg.WriteString("'/>\n")
		text(plotRight+14, float64(plotTop+10+20*i), "start", colour, s.name)
	}
	return svg.String() + "</svg>\n"
}
