//go:build mutants

package sim_test

// riderMutants break rule V20.
func riderMutants() []mutant {
	const checks, riders, heads = safety + ",versions,abandoned", "server/coord/riders.go", "proto/record/riders.go"
	return []mutant{
		{"rider-admitted-unstored", checks, usual, one(riders, "err == nil && row.Live", "err == nil || row.Live")},
		{"rider-never-voided", checks, usual, one(heads, "slices.Concat(next.Gone, next.Void)", "next.Gone")},
		{"rider-succeeds-by-its-row", checks, usual, one(riders, "if admitted || errors", "if err == nil || errors")},
		{"rider-goes-by-the-lineage", checks, usual, one("server/coord/decide.go", "return mayHaveRow &&", "return false && mayHaveRow &&")},
		{"rider-takes-a-void-for-its-version", checks, usual, one("server/coord/rows.go", "slices.Contains(void, id)", "len(void) < 0")},
		{"rider-voided-and-acknowledged", checks, usual, one(heads, " && !slices.Contains(r.History.Void, rider)", "")},
		{"rider-loses-its-bytes", checks, usual, one("store/records/notes.go", "if winner.IsBurial() {", "if record.IsRow(k.Name) {")},
		{"rider-beside-its-twin", checks, usual, one(riders, "if !isTwin {", "if !isTwin || true {")},
	}
}
