package client

import (
	"testing"
	"time"
)

func spendAll(b *budget, why reason, bodyBytes int64) (attempts int) {
	for b.spend(why, bodyBytes, 0) {
		attempts++
	}
	return attempts
}

func TestSecondAttemptsAreABoundedShareOfCallsAndOfBytes(t *testing.T) {
	const calls = 10000
	for _, test := range []struct{ first, second, want int64 }{
		{0, 0, calls / budgetShare},
		{hugeUpload, hugeUpload, calls / budgetShare},
		{0, 9 * requestBytes, calls / budgetShare / 10},
	} {
		var b budget
		spendAll(&b, answerLate, 0)
		made := int64(0)
		for range calls {
			b.earn(test.first)
			made += int64(spendAll(&b, answerLate, test.second))
		}
		if made < test.want-1 || made > test.want+1 {
			t.Errorf("%+v: %d were made", test, made)
		}
	}
}

func TestLateAnswersLeaveHalfOfTheBudgetForFaults(t *testing.T) {
	for _, why := range []reason{serverDoubted, attemptsFailed} {
		var b budget
		hedges := spendAll(&b, answerLate, 0)
		if left := spendAll(&b, why, 0); left != hedges {
			t.Errorf("%d hedges leave %d attempts for reason %d", hedges, left, why)
		}
	}
}

func TestAProcessWhoseTimersAreLateHedgesOnlyForADoubtedServer(t *testing.T) {
	var b budget
	const now = int64(time.Minute)
	b.woke(now-int64(timerSlack), now)
	if !b.spend(answerLate, 0, now) {
		t.Error("a timer that was on time stops hedges")
	}
	b.woke(now-int64(time.Second), now)
	if b.spend(answerLate, 0, now) || !b.spend(serverDoubted, 0, now) {
		t.Error("a process that is behind must hedge for a doubted server, and for no other")
	}
	if !b.spend(answerLate, 0, now+int64(quietSpan)) {
		t.Error("hedges do not come back")
	}
}
