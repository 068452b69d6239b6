package main

import "baton.example/baton/internal/ops/monitor"

func (a allDisks) Scrubbing() (all []monitor.Scrubbing) {
	progress := a.pieces.ScrubProgress()
	for i, d := range a.pieces.Disks() {
		all = append(all, monitor.Scrubbing{Dir: d.Name, Bytes: d.Scrubbed, Damaged: d.Damaged, Progress: progress[i]})
	}
	return all
}
