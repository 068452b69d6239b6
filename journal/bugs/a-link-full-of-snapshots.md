# Blank servers filled their links with copies of the config, and did not boot

**Found by** a tester (a model), with a config of 45 MiB and links of 100 Mbit/s. One server had received 32 copies after 120 s.

**Cause.** A booting server asked for the config again every second. Each copy was sent although its caller had given up, and the next waited behind it.

**Fix.** While a server has no config, each such call that times out allows the next four times as long, up to 32 s.
A server that has an old config and needs a snapshot still asks every second, since a longer wait for a paused peer would hold up its requests.

**Cost.** None seen.

**Test.** `TestABlankServerBootsThoughTheConfigIsSlowToArrive`.
