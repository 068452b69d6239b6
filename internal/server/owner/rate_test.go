package owner

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

const ratePeriod = 2 * time.Second

// hear serves a route at a rate for some periods, and updates what the controller has heard. It returns how many reports that took.
func (r *rig) hear(heard *float64, rate, periods int, all bool) (reports int) {
	for range periods {
		for range rate * int(ratePeriod.Seconds()) {
			r.query(r.under("a"), "a")
		}
		r.do(func() {
			for _, load := range r.Loads(ratePeriod, all, nil) {
				*heard = load.Ops
				reports++
			}
		})
	}
	return reports
}

func TestALastingChangeOfALowRateIsReported(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var heard float64
	for _, rate := range []int{8, 2, 8, 0, 3, 15, 9, 100} {
		r.hear(&heard, rate, 5, false)
		if heard != float64(rate) {
			t.Errorf("after 10 s at %d a second, the controller has heard of %v", rate, heard)
		}
		if reports := r.hear(&heard, rate, 20, false); reports > 0 {
			t.Errorf("a steady %d a second took %d more reports", rate, reports)
		}
	}
}

func TestARateThatAWholeReportGaveIsCorrected(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var heard float64
	r.hear(&heard, 5, 1, false)
	r.hear(&heard, 0, 5, false)
	r.hear(&heard, 5, 1, true)
	r.hear(&heard, 0, 5, false)
	if heard != 0 {
		t.Errorf("the route is idle, and the controller has heard of %v a second", heard)
	}
}

func TestRandomArrivalsTakeFewReports(t *testing.T) {
	t.Parallel()
	const periods = 20000
	random := rand.New(rand.NewPCG(1, 1))
	for _, rate := range []float64{0.1, 1, 2, 8, 30, 100} {
		var d drift
		var heard, reports, wrong float64
		for range periods {
			served := 0
			for at := random.ExpFloat64(); at < rate*ratePeriod.Seconds(); at += random.ExpFloat64() {
				served++
			}
			if measured, news := d.add(served, ratePeriod, heard); news {
				heard, d = measured, drift{}
				reports++
			}
			wrong += math.Abs(heard-rate) / periods
		}
		t.Logf("at %v a second, %.1f%% of periods report, and the mean error is %.2f", rate, 100*reports/periods, wrong)
		if rate < noticeableOps && reports > periods/50 || wrong > max(0.3, rateSlack*rate) {
			t.Errorf("at %v a second, there are too many reports, or they are too far off", rate)
		}
	}
}

func TestCleanUpIsNoTraffic(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var heard float64
	r.hear(&heard, 5, 1, false)
	for range 5 {
		for range 20 {
			r.do(func() {
				reply := r.Inspect(&wire.Inspect{Routes: []wire.Under{r.under("a")}})
				if reply.Inspect.Routes[0].Status != wire.OK {
					t.Errorf("the inspection got %+v", reply.Inspect)
				}
			})
		}
		r.hear(&heard, 0, 1, false)
	}
	if heard != 0 {
		t.Errorf("no client calls, and the controller has heard of %v a second", heard)
	}
}

func TestKeepingABucketsMetersIsNoTraffic(t *testing.T) {
	t.Parallel()
	r, meters := newRig(t), record.MetersKey(1).Name
	for counter := range uint64(100) {
		r.want(r.query(r.under(meters), meters), wire.OK)
		r.want(r.commit(r.under(meters), meters, counter+1), wire.OK)
	}
	var heard float64
	r.hear(&heard, 2, 1, true)
	if heard != 2 {
		t.Errorf("clients make 2 calls a second, and the controller has heard of %v", heard)
	}
}
