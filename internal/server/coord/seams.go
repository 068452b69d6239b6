package coord

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// seamsAfter returns those of a change that follows the winner under a ballot (rule S4). A cluster that has had no doubt
// since its last loss needs none, and nor does one of format 5, in which every doubt is a loss.
func (o *op) seamsAfter(winner *record.Record, ballot record.Ballot) []record.Seam {
	site := &o.config.Site
	if o.config.BreakAfter(site.LostAt) != config.Doubted || record.Internal(o.key.Name) {
		return nil
	}
	return winner.SeamsOfNext(uint64(site.BrokenAt), ballot, o.window.Num)
}
