package limit

import (
	"math"
	"time"

	"baton.example/baton/internal/proto/wire"
)

// This file has the arithmetic. It sends nothing, and reads no clock. A rate is a limit, in calls or bytes a second.

// These are in seconds of the limit. The balance stays between burst and -overdraft, but for the calls that are
// under way. So ten seconds see under a tenth more or less than their due.
const (
	burst     = 0.6
	overdraft = 0.3
	// deepDebt is where even the calls that have passed their gate are refused. Otherwise a client could claim that of any call.
	deepDebt = 2
)

// The banker's estimates forget over so many seconds.
const (
	demandMemory = 0.5
	costMemory   = 2.0
)

// balance is a token bucket that can go into debt. A rate.Limiter takes no more than its burst at once, and a call's
// cost may be known only afterwards.
type balance struct {
	used float64 // below the burst
	at   time.Duration
	rate float64 // as of then
}

func (b *balance) spend(now time.Duration, rate, amount float64) {
	if rate < b.rate { // what was within the old limit is no debt under the new one
		b.used *= rate / b.rate
	}
	b.used, b.at, b.rate = max(max(b.used-rate*(now-b.at).Seconds(), 0)+amount, 0), now, rate
}

// seconds is below zero in debt.
func (b *balance) seconds(rate float64) float64 { return burst - b.used/rate }

// account is a banker's, for one gate.
type account struct {
	balance
	// These are sums in which the past fades.
	asked, passed, spent float64
	// told is the last ration that the servers were given, and listed is set while they get more.
	told   wire.Ration
	listed bool
}

func (a *account) take(now time.Duration, rate float64, news wire.Spent) {
	elapsed := (now - a.at).Seconds()
	fade := math.Exp(-elapsed / costMemory)
	a.asked = a.asked*math.Exp(-elapsed/demandMemory) + float64(news.Asked)
	a.passed, a.spent = a.passed*fade+float64(news.Passed), max(a.spent*fade+float64(news.Amount), 0)
	a.spend(now, rate, float64(news.Amount))
}

// ration lets as much of the demand pass as would bring the balance to zero. An error in the estimate of the demand
// only shifts the balance at which the account settles, so the rate that passes is right all the same.
func (a *account) ration(rate float64) wire.Ration {
	const doubt = 0.25 // lets the cost of calls long past fade too
	seconds := a.seconds(rate)
	r := wire.Ration{Gate: a.told.Gate, Debt: float32(max(-seconds, 0))}
	if wanted := rate * (1 + seconds/overdraft); wanted > 0 {
		demand := a.asked / demandMemory * a.spent / (a.passed + doubt)
		// A balance that fills up shows that the demand has fallen faster than its estimate.
		full := max(seconds, 0) / burst
		r.Pass = float32(max(wanted/max(demand, wanted), full*full*full))
	}
	return r
}
