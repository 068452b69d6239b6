//go:build mutants

package sim_test

// bulkMutants break the deletes that share their messages.
func bulkMutants() []mutant {
	const checks, many = safety + ",versions,abandoned", "server/coord/many.go"
	return []mutant{
		{"bulk-one-owner-is-enough", checks, usual, one(many, "taken[i] >= config.Quorum", "taken[i] >= config.Quorum-1")},
		{"bulk-refusal-counts", checks, usual, one(many, "answer.Status == wire.OK", "answer != nil")},
		{"bulk-keeps-a-wrong-guess", checks, usual, one(many, "ballot.Counter > m.found.counter()", "true")},
		{"bulk-chooses-its-ballot-late", checks, usual, one(many, "m.question = question{intent: wire.Propose, ballot: m.Value.Ballot}",
			"if m.nextStep() == keeping { m.originate(m.choose(m.id, m.attempt)) }\nm.question = question{intent: wire.Propose, ballot: m.Value.Ballot}")},
	}
}
