# A hung peer looked quick in the metrics

**Found by** a developer (a model), in a test that failed now and then.

**How it showed.** `baton_peer_slowest_wait_seconds` showed a paused server for under a second, and then about 10 ms. The test passed only if it looked in that second.

**Cause.** The metric was the present silence, or the average of the calls that succeeded. Each call that times out ends the silence.

**Fix.** For a server that is failing, the metric counts its last long call.

**Test.** `TestMetricsShowSyncsQueuesAndAPeerThatHangs` now looks only after calls have timed out.
