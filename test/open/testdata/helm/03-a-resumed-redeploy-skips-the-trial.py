#!/usr/bin/env python3
"""A resumed redeploy stops the next batch at once, with no trial, so a program that is known to die reaches one more batch with each run.

Promise (docs/operate/redeploy.md): "The first batch must stay up for 10 s before a second is stopped." "If it is interrupted, run the same redeploy again."

Steps: the new program dies 6 s after each start, and a supervisor starts it again. The redeploy is killed 1 s into the trial, and run again.
It is then run twice more, as its own error advises: "run redeploy again to carry on".

Cause: driver.tried, trialEnds and boots (internal/ops/admin/driver.go) are only in the command's memory, and a new driver begins a trial only after it
has itself restarted a batch. A right fix: a driver that finds turns over begins with the trial.

CONTROL=1 runs the redeploy once, uninterrupted.
"""
from helm import *


def test(pair):
    site, bad = pair.one(servers=6), []
    site.ok("PUT", "/docs")

    def supervise(s):
        while True:
            time.sleep(6), site.kill(s), time.sleep(1), site.start(s)

    def restart(s):
        site.stop(s), site.start(s), bad.append(s), beside(supervise, s)
        if len(bad) == 1 and not CONTROL:
            threading.Timer(1.5, pair.others[-1].kill).start()
    counts = []
    for _ in range(1 if CONTROL else 4):
        redeploy(pair, site, restart, "--timeout", "30s"), counts.append(len(set(bad)))
    site.start = lambda *_: None
    return len(set(bad)) > 1, f"servers with the dying program after each run: {counts}"


main(test)
