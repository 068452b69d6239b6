package record

import "testing"

func TestWhenACopyIsReplaced(t *testing.T) {
	at := func(date uint64) Ballot { return Ballot{Window: 1, Counter: date} }
	setBack := Record{Live: true, Origin: Ballot{Window: 2, Counter: 1}}
	file := func(date uint64) Record { return Record{Live: true, Origin: at(date), Meta: Meta{ETag: "same"}} }
	tombstone := func(date uint64) Record { return Record{Origin: at(date)} }
	copyOf := func(r Record) Record {
		r.From, r.Origin, r.Meta.Headers = new(r.Source()), at(50), WithTags(r.Meta.Headers, r.Meta.Tags())
		return r
	}
	retagged := func(r Record, date uint64) Record {
		r.Meta.Retag("", at(date))
		return r
	}
	lost := copyOf(file(2))
	lost.Lost = true
	const current, due, kept = CopyIsCurrent, CopyIsDue, CopyIsKept
	for name, c := range map[string]struct {
		present, source          Record
		broken, intact, released CopyVerdict
	}{
		"the same write":                {copyOf(file(2)), file(2), current, current, current},
		"the same write, sent back":     {file(2), copyOf(file(2)), current, current, current},
		"the same delete":               {copyOf(tombstone(2)), tombstone(2), current, current, current},
		"the same change of tags":       {copyOf(retagged(file(2), 30)), retagged(file(2), 30), current, current, current},
		"the same bytes, written again": {copyOf(file(2)), file(3), due, due, due},
		"the same tags, set again":      {copyOf(retagged(file(2), 3)), retagged(file(2), 4), due, due, due},
		"tags set after a promotion":    {file(2), retagged(copyOf(file(2)), 60), due, due, due},
		"a copy whose bytes are lost":   {lost, file(2), due, due, due},
		"a later delete":                {copyOf(file(2)), tombstone(3), due, due, due},
		"nothing over nothing":          {Record{}, Record{}, due, due, due},
		"a file that has come back":     {copyOf(tombstone(3)), file(2), due, due, due},
		"an absence":                    {copyOf(file(2)), Record{}, kept, due, due},
		"an absence, sent back":         {file(2), copyOf(Record{}), kept, due, due},
		"an earlier file":               {copyOf(file(2)), file(1), kept, kept, due},
		"an earlier delete":             {copyOf(file(2)), tombstone(1), kept, kept, due},
		"earlier tags":                  {copyOf(retagged(file(2), 3)), file(2), kept, kept, due},
		"a later window's earlier date": {copyOf(file(2)), setBack, kept, due, due},
		"a stranded write":              {file(2), setBack, kept, kept, due},
	} {
		judge := func(intact, released bool) CopyVerdict { return JudgeCopy(&c.present, &c.source, intact, released) }
		got := [...]CopyVerdict{judge(false, false), judge(false, true), judge(true, false), judge(true, true)}
		if want := [...]CopyVerdict{c.broken, c.broken, c.intact, c.released}; got != want {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}
