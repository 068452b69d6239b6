package direct

import "testing"

func TestAShortCutThatKeepsFailingIsOnlyProbed(t *testing.T) {
	trust := Trust{Cost: 10, Failures: 20}
	taken := func(calls int, fails bool) (n int) {
		for range calls {
			if trust.Allows() {
				n++
				if fails {
					trust.Failed()
				}
			}
		}
		return n
	}
	if burst, probes, healed := taken(20, true), taken(1000, true), taken(1000, false); burst != 20 || probes > 105 || probes < 95 || healed < 990 {
		t.Errorf("%d of 20 calls took it, then %d of 1,000, and %d of 1,000 once it worked", burst, probes, healed)
	}
}
