#!/usr/bin/env python3
"""A redeploy whose command restarts its server twice, as `apt install baton && systemctl restart baton-server` does, fails at the first server
and blames the new program. It worked at 0.5.0.

Promise (docs/operate/redeploy.md): the command "must stop the server with SIGTERM and start it again". The redeploy fails "for a server that dies after its own restart".

Steps: the command stops the server with SIGTERM, starts it, waits 1.5 s, stops it with SIGTERM, starts it, and exits 0 without waiting for the boot, as under Type=exec.

Cause: when the command ends, the controller still counts the boot in between as up, so rollout.isBack holds, the turn ends, and driver.watch
(internal/ops/admin/driver.go) keeps that boot. The command's own last start then looks like a crash. The turn also ends, and the routes go back, while the server is down.
A right fix: a turn ends only with a boot that has reported since its command ended.

CONTROL=1 restarts once.
"""
from helm import *


def test(pair):
    site = pair.one(servers=5)
    site.ok("PUT", "/docs")

    def restart(s):
        if not CONTROL:
            site.stop(s), site.start(s), time.sleep(1.5)
        site.stop(s), site.start(s)
    p = redeploy(pair, site, restart)
    return "started again" in p.text, f"the redeploy exits {p.returncode}"


main(test)
