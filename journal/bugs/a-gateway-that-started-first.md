# A gateway ran with an admin's key, and kept bad calls from the log

**Found by** a tester (a model).

**How it showed.** A gateway that started while no server answered served for good with a key that could read every file. And a call with a malformed query was in no access log.

**Cause.** It asked about its key once, and only warned if it got no answer. It refused a malformed query by itself, though only servers keep that log.

**Fix.** It asks until a server has answered, and refuses calls with 503 meanwhile. The question whether the key reads files now comes first: a refusal of that needs no control plane, so a gateway still starts without one. A malformed request goes to a server, which refuses and logs it.

**Cost.** None was measured.

**Test.** `TestAGatewayThatStartsFirstStillHasItsKeyJudged`, `TestAGatewayLeavesAMalformedQueryToAServer`.
