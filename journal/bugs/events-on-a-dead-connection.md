# Events stalled on a dead HTTP/2 connection

**Found by** a tester (a model).

**How it showed.** When the one connection to an https webhook died in silence, every post was repeated on it for 15 minutes.

**Cause.** Under HTTP/2, a request that times out resets its stream and leaves its connection in the pool.

**Fix.** Posts go over HTTP/1.1, where a timeout closes the connection. There is one post at a time, so HTTP/2 gained nothing.

**Cost.** A webhook must speak HTTP/1.1.

**Test.** `TestAPostThatGetsNoAnswerGivesUpItsConnection`.
