package config

import "testing"

func TestAForgottenCallOnABucketStillPassesEarlierOnes(t *testing.T) {
	calls := []BucketCall{CallOn("first", 10)}
	for range keptCalls {
		calls = append(calls, CallOn("other", 20))
	}
	c, _, err := new(Config).Apply((&Delta{Format: CallsFormat, Calls: calls}).Encode())
	if err == nil {
		c, err = Decode(c.Encode())
	}
	if err != nil {
		t.Fatal(err)
	}
	if len(c.calls) != keptCalls || !c.Passed(CallOn("first", 9), 30, &Delta{}) || c.Passed(CallOn("first", 20), 30, &Delta{}) {
		t.Errorf("%d calls are kept, from %v", len(c.calls), c.calls[0])
	}
}
