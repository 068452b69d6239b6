package client

import (
	"net/http"
	"sync/atomic"
	"time"
)

// To a process that is short of CPU, every answer looks late and every server silent. If it answers that with second
// attempts, it falls further behind and never recovers. So second attempts have a budget, and a process that is behind
// takes no late answer for a slow server. Leaving a server that is known to be gone is free: it moves work, and adds none.

const (
	// requestBytes is how many bytes cost as much CPU to pass on as a request with no body does.
	requestBytes = 128 << 10
	// Second attempts may cost one part in budgetShare of what first attempts do, and budgetBytes more at once.
	budgetShare = 10
	budgetBytes = 96 << 20
	// A process is behind if one of its timers fires more than timerSlack late.
	timerSlack = 10 * time.Millisecond
)

// reason is why a call wants another attempt.
type reason int

const (
	// answerLate may use only half of the budget, so that a run of slow answers leaves some for a real fault.
	answerLate reason = iota
	// serverDoubted means that the server lags behind others which this process has asked since.
	serverDoubted
	// attemptsFailed means that two servers have failed the call, so the next one probably will.
	attemptsFailed
)

// budget bounds a process's second attempts. Times are instants of the pool.
type budget struct {
	noHedges    bool
	debt        atomic.Int64 // in bytes
	behindUntil atomic.Int64
}

func attemptCost(bodyBytes int64) int64 { return requestBytes + max(bodyBytes, 0) }

// earn is called for each first attempt.
func (b *budget) earn(bodyBytes int64) {
	if debt := b.debt.Load(); debt > 0 {
		b.debt.Add(-min(attemptCost(bodyBytes)/budgetShare, debt))
	}
}

// spend reports whether another attempt may be made, and charges for it if so. A body of any size may overdraw the budget once.
func (b *budget) spend(why reason, bodyBytes, now int64) bool {
	limit := int64(budgetBytes)
	if why == answerLate {
		limit /= 2
	}
	if b.noHedges && why != attemptsFailed || why == answerLate && now < b.behindUntil.Load() || b.debt.Load() >= limit {
		return false
	}
	b.debt.Add(min(attemptCost(bodyBytes), budgetBytes/2))
	return true
}

// woke notes that a timer which was due at one instant has fired at another. If that is late, answers have been
// waiting unread too, and the process gets as long again to read them, up to quietSpan.
func (b *budget) woke(due, now int64) {
	if late := time.Duration(now - due); late > timerSlack {
		b.behindUntil.Store(now + int64(min(late, quietSpan)))
	}
}

// afford reports whether the budget has paid for another attempt of the call.
func (k *call) afford(why reason) bool {
	return Budget{k.client, k.sender}.afford(why, max(k.size(), k.copied))
}

// Budget lets a proxy's Transport charge the further requests that it makes for a download.
type Budget struct {
	client *Client
	sender Sender // may be nil
}

type budgetKey struct{}

// BudgetOf returns nil unless a request is the first attempt at a proxy's download, or at the rest of one.
func BudgetOf(r *http.Request) *Budget {
	b, _ := r.Context().Value(budgetKey{}).(*Budget)
	return b
}

// Earn is called for each first request for some bytes.
func (b Budget) Earn(bytes int64) { b.client.budget.earn(bytes) }

// Hedge reports whether the budget has paid for a second request. doubted says that the first's server lags behind others.
func (b Budget) Hedge(bytes int64, doubted bool) bool {
	if doubted {
		return b.afford(serverDoubted, bytes)
	}
	return b.afford(answerLate, bytes)
}

func (b Budget) afford(why reason, bytes int64) bool {
	if why == answerLate && (b.sender != nil && b.sender.Behind() || b.client.Grace() > 0) {
		return false
	}
	return b.client.budget.spend(why, bytes, b.client.servers.instant())
}
