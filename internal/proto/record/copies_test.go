package record

import (
	"fmt"
	"strings"
	"testing"
)

// listed reads versions such as "1 2t 3L": a date, with t for newer tags, L for lost bytes, and n for null.
func listed(text string) (versions []Listed) {
	for word := range strings.FieldsSeq(text) {
		source := Source{Origin: Ballot{Counter: uint64(word[0] - '0')}, Tagged: uint64(strings.Count(word, "t"))}
		versions = append(versions, Listed{
			ID: Ballot{Counter: 10 * source.Origin.Counter}, Source: source, Lost: strings.Contains(word, "L"), Null: strings.Contains(word, "n"),
		})
	}
	return versions
}

func describePlan(p VersionPlan) string {
	var steps []string
	var filled []Listed
	for _, hole := range p.Fill {
		filled = append(filled, hole.Listed)
	}
	for i, versions := range [][]Listed{p.Retag, p.Clear, filled, p.Append, p.Remove} {
		for _, v := range versions {
			steps = append(steps, fmt.Sprint([]string{"tag", "clear", "fill", "add", "remove"}[i], v.Date()))
		}
	}
	if p.Kept {
		steps = append(steps, "kept")
	}
	return strings.Join(steps, " ")
}

func TestThePlanForAStandbysVersions(t *testing.T) {
	for _, c := range []struct {
		name, standby, source string
		broken, released      bool
		want                  string
	}{
		{name: "new and removed", standby: "1 2", source: "2 3 4", want: "add3 add4 remove1"},
		{name: "newer ones flow after a break", standby: "1 2", source: "1 3", broken: true, want: "add3 kept"},
		{name: "later than the source's head", standby: "1 9", source: "1 3", want: "kept"},
		{name: "later, and released", standby: "1 9", source: "1 3", released: true, want: "fill3 remove9"},
		{name: "a hole", standby: "1 3", source: "1 2 3", want: "fill2"},
		{name: "a hole after a break", standby: "1 3", source: "1 2 3 4", broken: true, want: "add4 kept"},
		{name: "a hole below the only good copy", standby: "1 3", source: "1 2 3L", want: "kept"},
		{name: "a hole for lost bytes", standby: "1 3", source: "1 2L 3 4", want: "add4"},
		{name: "a lost current copy", standby: "1 2L", source: "1 2", want: "clear2 add2"},
		{name: "a lost older copy", standby: "1 2L 3", source: "1 2 3", want: "clear2 fill2"},
		{name: "each site has lost one", standby: "1L 2", source: "1 2L", want: "kept"},
		{name: "lost at both", standby: "1 2L", source: "1 2L"},
		{name: "new tags", standby: "1 2", source: "1t 2", want: "tag1"},
		{name: "stranded tags", standby: "1 2t", source: "1 2", want: "kept"},
		{name: "stranded tags, released", standby: "1 2t", source: "1 2", released: true, want: "clear2 add2"},
	} {
		h := Histories{
			Have: listed(c.standby), Want: listed(c.source), State: listed("5")[0].Source, Intact: !c.broken,
			Released: func(Listed) bool { return c.released },
		}
		if got := describePlan(h.Plan()); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestAPlanClearsNoVersionForAnother(t *testing.T) {
	for _, c := range []struct{ standby, source, want string }{
		{"1 2", "2 3 4", "add3 add4 remove1"},
		{"1 4", "1 2 3 4 5", "fill2 fill3 add5"},
		{"3", "1 2L 3", "fill1"},
		{"1 2L 3", "1 2 3", "clear2 fill2"},
		{"1 2L", "1 2", "clear2 add2"},
		{"1 9", "1 3", "fill3 remove9"},
		{"1n 3", "2n 3", "clear1 fill2"},
		{"1n", "2n", "add2 remove1"},
	} {
		h := Histories{
			Have: listed(c.standby), Want: listed(c.source), State: listed("5")[0].Source, Intact: true,
			Released: func(Listed) bool { return true },
		}
		plan := h.Plan()
		if got := describePlan(plan); got != c.want {
			t.Errorf("from %q to %q: got %q, want %q", c.standby, c.source, got, c.want)
		}
		for _, hole := range plan.Fill {
			for _, v := range h.Have {
				if v.Date() != hole.Date() && v.Date() < hole.Date() != hole.Place.Above(v.ID) {
					t.Errorf("from %q to %q: version %d is on the wrong side of %d", c.standby, c.source, hole.Date(), v.Date())
				}
			}
		}
	}
}
