package pace

// Waiting counts the tasks that wait for a turn, by the name of their class.
func (p *Pacer) Waiting() map[string]int {
	p.mu.Lock()
	defer p.mu.Unlock()
	waiting := map[string]int{}
	for class, name := range [classes]string{LastCopy: "last_copy", Repair: "repair", Move: "move", Upkeep: "upkeep"} {
		waiting[name] = len(p.turns.waiting[class])
	}
	return waiting
}
