package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/check/bench"
)

// leastSent is what servers must send for each byte of the clients', under bench.OldFleet: the 0.78 that is read,
// and 1.5 times the third of the saves that is coded.
const leastSent = 0.78 + 0.11

func tableCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "table NAME=PATTERN...",
		Short:   "Turn the files of all machines into tables of where the time goes, in Markdown, with a column for each run",
		Long:    "PATTERN matches the --out folders of one run. A file of `baton bench --samples` counts if it is named HOST" + pacedFile + ".",
		Example: "  baton-lab fleet table 'old=results/*/old' 'new=results/*/new'",
		Args:    cobra.MinimumNArgs(1),
	}
	bySecond := cmd.Flags().Bool("by-second", false, "also give the waits of each second")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var d document
		for _, arg := range args {
			name, pattern, ok := strings.Cut(arg, "=")
			if !ok {
				return fmt.Errorf("%q is not NAME=PATTERN", arg)
			}
			r, err := readResults(name, pattern)
			if err != nil {
				return err
			}
			d.addRun(r, *bySecond)
		}
		_, err := fmt.Fprint(cmd.OutOrStdout(), d.String())
		return err
	}
	return cmd
}

func (d *document) addRun(r *results, bySecond bool) {
	d.addMachines(r)
	for _, s := range r.spans() {
		all := s.merge()
		d.addWaits(s, all)
		d.addCosts(s, all)
		d.addParts(s)
		repaired := s.repairedBySecond()
		for i := 0; bySecond && i < min(len(all.BySecond), len(repaired)); i++ {
			d.set("By the second: p50; p99.9, ms; MB repaired", fmt.Sprint(s.title, ", second ", i), r.name,
				join(all.BySecond[i].P50, all.BySecond[i].P999, repaired[i]))
		}
	}
	d.addPhases(r)
}

func (d *document) addMachines(r *results) {
	row := func(label, cell string) { d.set("The runs", label, r.name, cell) }
	row("Machines recorded: servers; gateways", join(float64(len(r.hosts(serverRole))), float64(len(r.hosts(gatewayRole)))))
	var each []float64
	for _, measured := range slices.Concat(slices.Collect(maps.Values(r.links))...) {
		each = append(each, measured.BytesPerSecond/1e6)
	}
	if len(each) > 0 {
		row("What servers can send each other, MB/s: in all; the median", join(r.linkBytes()/1e6, median(each)))
	}
	checked, problems := 0, []string(nil)
	hosts := slices.Concat(r.hosts(gatewayRole), slices.Collect(maps.Keys(r.flatOut)), slices.Collect(maps.Keys(r.paced)))
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		found := append(r.verdicts[host], verdict{Problem: "no verdict"})[0]
		checked += found.Operations
		if found.Problem != "" {
			problems = append(problems, fmt.Sprintf("**%s: %.200s**", host, found.Problem))
		}
	}
	row("Answers checked; problems", number(float64(checked))+"; "+cmp.Or(strings.Join(problems, ", "), "none"))
}

func (r *results) linkBytes() (perSecond float64) {
	for _, measured := range slices.Concat(slices.Collect(maps.Values(r.links))...) {
		perSecond += measured.BytesPerSecond
	}
	return perSecond
}

func (d *document) addWaits(s span, all *bench.Result) {
	row := func(label, cell string) { d.set(s.title, label, s.name, cell) }
	waits := func(w bench.Waits) string { return join(w.P50, w.P99, w.P999, w.Max) }
	row("Calls a second; calls that failed; seconds", join(all.Rate, float64(all.Failed), all.Seconds))
	row("Median; p99; **p99.9**; longest, ms", waits(all.Waits))
	starved, without := s.starved(), "the same"
	if len(starved) == len(s.loads) {
		without = "none is left"
	} else if len(starved) > 0 {
		without = waits(s.merge(starved...).Waits)
	}
	row("Load machines; those that lost over a fifth of their CPU", join(float64(len(s.loads)), float64(len(starved))))
	row("Without those", without)
	for _, kind := range slices.Sorted(maps.Keys(all.ByKind)) {
		row("Of all machines' "+kind, waits(all.ByKind[kind]))
	}
	worst, longest := "", 0.0
	for host, load := range s.loads {
		if p999 := bench.Merge(s.from, s.to, load).Waits.P999; p999 > longest {
			worst, longest = host, p999
		}
	}
	row("The worst load machine's p99.9, ms; its cores stolen", join(longest, s.rates(gatewayRole)[worst][stolenCPU]))
}

func (d *document) addCosts(s span, all *bench.Result) {
	row := func(label string, values ...float64) { d.set(s.title, label, s.name, join(values...)) }
	calls, servers := all.Rate*all.Seconds, s.rates(serverRole)
	if calls == 0 || len(servers) == 0 {
		return
	}
	if links := s.linkBytes(); links > 0 {
		limit := links / (leastSent * float64(all.Bytes) / calls)
		row("The links' limit, in calls a second; times from it", limit, limit/all.Rate)
	}
	sent := s.total(serverRole, sentBytes)
	row("Bytes that servers sent for each of the clients'; MB/s", sent/float64(all.Bytes), sent/all.Seconds/1e6)
	perCall := func(r role) float64 { return 1e6 * s.total(r, counter(r)) / calls }
	row("CPU for each call in servers; gateways; control members, µs", perCall(serverRole), perCall(gatewayRole), perCall(controlRole))
	row("For 100 calls: servers' requests; gateways' hedges; failovers", 100*s.total(serverRole, requestsMetric)/calls,
		100*s.total(gatewayRole, hedgesMetric)/calls, 100*s.total(gatewayRole, failoversMetric)/calls)
	for _, r := range []role{serverRole, gatewayRole} {
		machines := s.rates(r)
		middle := func(name counter) float64 { return median(column(machines, name)) }
		if len(machines) == 0 {
			continue
		}
		for _, c := range machines {
			c[programsCPU] = max(0, c[programsCPU]-c[counter(r)])
		}
		row(fmt.Sprintf("The median %s's cores: Baton; other programs; interrupts; waiting for the disk; stolen; idle", r),
			middle(counter(r)), middle(programsCPU), middle(networkCPU), middle(diskWaitCPU), middle(stolenCPU), middle(idleCPU))
		row(fmt.Sprintf("The median %s's MB/s: sent; received; read; written. Its disks' %% busy", r),
			middle(sentBytes)/1e6, middle(receivedBytes)/1e6, middle(readBytes)/1e6, middle(writtenBytes)/1e6, 100*middle(diskBusy))
	}
	most := func(name counter) float64 { return slices.Max(column(servers, name)) }
	row("The most on any server: Baton's cores; cores stolen; MB/s sent", most(counter(serverRole)), most(stolenCPU), most(sentBytes)/1e6)
	if repaired := s.repairedBySecond(); slices.Max(repaired) >= 1 {
		receivers := slices.DeleteFunc(column(servers, repairMetric), func(rate float64) bool { return rate < most(repairMetric)/10 })
		row("Repaired, MB/s: the mean; the median second; the best. Servers that received",
			s.total(serverRole, repairMetric)/1e6/all.Seconds, median(repaired), slices.Max(repaired), float64(len(receivers)))
	}
	if len(s.phases) > 0 {
		row("MB overdue for coding: at the start; at the end", float64(s.backlog(s.from)), float64(s.backlog(s.to)))
	}
}

// repairedBySecond is in MB, for all servers together.
func (s span) repairedBySecond() (all []float64) {
	for at := s.from; at < s.to; at++ {
		all = append(all, span{results: s.results, from: at, to: at + 1}.total(serverRole, repairMetric)/1e6)
	}
	return all
}

func column(machines map[string]counters, name counter) (values []float64) {
	for _, c := range machines {
		values = append(values, c[name])
	}
	return values
}

// addParts shares out the waits of the timed calls: of the middle fifth of each kind, and of the slowest hundredth of all.
func (d *document) addParts(s span) {
	title := s.title + ": one call, in ms, without the starved load machines"
	row := func(label string, calls []bench.TimedCall) {
		if len(calls) == 0 {
			return
		}
		var mean bench.Parts
		var whole, puts float64
		share := 1 / float64(len(calls))
		for _, call := range calls {
			whole += share * call.Wait.Seconds() * 1000
			if call.Kind == "put" {
				puts += share * 100
			}
			for i := range mean {
				mean[i] += share * call.Parts[i]
			}
		}
		label += ", " + s.name
		d.set(title, label, "Calls; % PUT", join(float64(len(calls)), puts))
		d.set(title, label, "In all", number(whole))
		for i, name := range bench.PartNames() {
			d.set(title, label, name, number(mean[i]))
		}
	}
	timed := s.merge(s.starved()...).Timed
	slices.SortFunc(timed, func(a, b bench.TimedCall) int { return cmp.Compare(a.Wait, b.Wait) })
	for _, kind := range []string{"get", "cold get", "put"} {
		calls := slices.DeleteFunc(slices.Clone(timed), func(c bench.TimedCall) bool { return c.Kind != kind })
		row("A typical "+kind, calls[len(calls)*2/5:len(calls)*3/5])
	}
	row("The slowest 1%", timed[len(timed)*99/100:])
}

// addPhases counts from the move's boundary, if there is one, and else from the start of the first span.
func (d *document) addPhases(r *results) {
	const title = "Phases, in seconds"
	spans, courses := r.spans(), r.courses()
	if len(spans) == 0 {
		return
	}
	origin, end := time.Unix(spans[0].from, 0), time.Unix(spans[len(spans)-1].to, 0)
	if i := slices.IndexFunc(courses, func(c course) bool { return c.phase == settlePhase }); i >= 0 {
		origin = courses[i].began
	}
	for _, host := range r.hosts(serverRole) {
		lines := append(slices.Clone(r.seconds[host]), second{From: end})
		for i, line := range lines[:len(lines)-1] {
			if gap := lines[i+1].From.Sub(line.To); gap > time.Second {
				d.set(title, fmt.Sprintf("The record of %s stops for %.0f s, %s", host, gap.Seconds(), r.name), "Began", number(line.To.Sub(origin).Seconds()))
			}
		}
	}
	seen := map[phase]int{}
	for _, c := range courses {
		if c.phase == codingPhase {
			continue
		}
		label := fmt.Sprintf("%s, %s", c.phase, r.name)
		seen[c.phase]++
		if seen[c.phase] > 1 {
			label += fmt.Sprintf(" (%d)", seen[c.phase])
		}
		took := func(at time.Time) string {
			if at.IsZero() {
				return fmt.Sprintf("not yet: %d left", c.left)
			}
			return number(at.Sub(c.began).Seconds())
		}
		d.set(title, label, "Began", number(c.began.Sub(origin).Seconds()))
		d.set(title, label, "How many", number(float64(c.most)))
		d.set(title, label, "Half after", took(c.half))
		d.set(title, label, "90%", took(c.ninety))
		d.set(title, label, "The last", took(c.last))
		d.set(title, label, "While the last were left", strings.Join(c.why, "; "))
	}
}
