package fleet

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"baton.example/baton/internal/check/bench"
)

// counter names something that a machine counts. Those of CPU are in seconds.
type counter string

// Beside these, each role is a counter of its processes' CPU, and each of the metrics is one.
const (
	programsCPU counter = "programs" // all of them, in and outside the kernel
	networkCPU  counter = "interrupts"
	diskWaitCPU counter = "iowait"
	stolenCPU   counter = "stolen"
	idleCPU     counter = "idle"

	sentBytes     counter = "sent"
	receivedBytes counter = "received"
	readBytes     counter = "read"
	writtenBytes  counter = "written"
	diskBusy      counter = "disk_busy" // seconds, added up over the disks

	requestsMetric  counter = "baton_s3_requests_total"
	repairMetric    counter = "baton_repair_bytes_total"
	hedgesMetric    counter = "baton_gateway_hedges_total"
	failoversMetric counter = "baton_gateway_failovers_total"
)

type counters map[counter]float64

// second is one line of a machine's record: how much each counter grew between two readings.
type second struct {
	From, To time.Time
	Grew     counters
}

type started struct {
	process
	pid int
}

// recorder reads a machine's counters.
type recorder struct {
	proc    procfs.FS
	disks   blockdevice.FS
	link    string
	running []started
	client  http.Client
	// last has the latest reading of each counter by source, which is the machine or a process. A process that does not
	// answer for a while adds what it has counted meanwhile once it does.
	last map[string]counters
}

// record appends a line to the machine's record at each whole second, until ctx ends.
func (m *machine) record(ctx context.Context, running []started) error {
	r := recorder{running: running, client: http.Client{Timeout: 500 * time.Millisecond}, last: map[string]counters{}}
	var procErr, disksErr, linkErr error
	r.proc, procErr = procfs.NewDefaultFS()
	r.disks, disksErr = blockdevice.NewDefaultFS()
	r.link, linkErr = linkOf(m.host)
	file, err := appendTo(m.file(secondsFile))
	if err := errors.Join(procErr, disksErr, linkErr, err); err != nil {
		return err
	}
	defer file.Close()
	for line := (second{}); bench.Sleep(ctx, time.Until(time.Now().Truncate(time.Second).Add(time.Second))); {
		line = second{From: line.To, To: time.Now().Round(time.Millisecond), Grew: counters{}}
		if err := r.read(line.Grew); err != nil {
			return err
		}
		if line.From.IsZero() {
			continue
		}
		if err := json.NewEncoder(file).Encode(line); err != nil {
			return err
		}
	}
	return nil
}

// linkOf names the interface that has a host's address. Adding up all interfaces would count a tunnel's bytes twice.
func linkOf(host string) (string, error) {
	ips, err := net.LookupIP(host)
	if err != nil {
		return "", err
	}
	links, err := net.Interfaces()
	for _, link := range links {
		addresses, _ := link.Addrs() // a link that has gone is not the one
		for _, address := range addresses {
			if network, ok := address.(*net.IPNet); ok && slices.ContainsFunc(ips, network.Contains) {
				return link.Name, nil
			}
		}
	}
	return "", errors.Join(err, fmt.Errorf("this machine has no interface for %s", host))
}

func (r *recorder) read(grew counters) error {
	add := func(source string, now counters) {
		if last, ok := r.last[source]; ok {
			for name, value := range now {
				grew[name] += value - last[name]
			}
		}
		r.last[source] = now
	}
	whole, err := r.readMachine()
	if err != nil {
		return err
	}
	add("", whole)
	for _, p := range r.running {
		if proc, err := r.proc.Proc(p.pid); err == nil {
			if stat, err := proc.Stat(); err == nil {
				add(p.name(), counters{counter(p.role): stat.CPUTime()})
			}
		}
	}
	for _, p := range r.running {
		if p.role == controlRole {
			continue
		}
		if metrics, err := r.readMetrics(p.monitor()); err == nil {
			add(p.monitor(), metrics)
		}
	}
	return nil
}

func (r *recorder) readMachine() (counters, error) {
	stat, statErr := r.proc.Stat()
	links, linksErr := r.proc.NetDev()
	disks, disksErr := r.disks.ProcDiskstats()
	whole, wholeErr := r.disks.SysBlockDevices()
	cpu, link := stat.CPUTotal, links[r.link]
	c := counters{
		programsCPU: cpu.User + cpu.Nice + cpu.System, networkCPU: cpu.IRQ + cpu.SoftIRQ, diskWaitCPU: cpu.Iowait,
		stolenCPU: cpu.Steal, idleCPU: cpu.Idle, sentBytes: float64(link.TxBytes), receivedBytes: float64(link.RxBytes),
	}
	const sector = 512
	for _, d := range disks {
		// A partition's bytes, and those of a device that is stacked on others, are also counted by the disk below.
		stacked := slices.ContainsFunc([]string{"loop", "dm-", "md"}, func(kind string) bool { return strings.HasPrefix(d.DeviceName, kind) })
		if slices.Contains(whole, d.DeviceName) && !stacked {
			c[readBytes] += float64(d.ReadSectors * sector)
			c[writtenBytes] += float64(d.WriteSectors * sector)
			c[diskBusy] += float64(d.IOsTotalTicks) / 1000
		}
	}
	return c, errors.Join(statErr, linksErr, disksErr, wholeErr)
}

// readMetrics adds up the series of each metric that the table uses.
func (r *recorder) readMetrics(monitor string) (counters, error) {
	response, err := r.client.Get("http://" + monitor + "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	sums, lines := counters{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		line := lines.Text()
		name := counter(line[:max(0, strings.IndexAny(line, "{ "))])
		if name == requestsMetric || name == repairMetric || name == hedgesMetric || name == failoversMetric {
			value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			if err != nil {
				return nil, err
			}
			sums[name] += value
		}
	}
	return sums, lines.Err()
}
