#!/usr/bin/env python3
"""The steps for going back empty a salvaged server that has returned, and with it the last copies of files that it was still handing back.

Promises: "No server is stopped until the others hold all that it has" (docs/operate/redeploy.md, "Going back"). "If a lost disk turns up later,
restart its server with it: its pieces are used" (docs/operate/troubleshooting.md).
Faults: a salvage, some time before.

Steps: 1. Save 1,500 files. Three holders of some die, and are salvaged. 2. One turns up, and is started with its disk. It sends at 1 Mbit/s, so that
handing back its pieces takes a minute, where a full disk would take hours. 3. Go back: a redeploy whose command empties each server. It exits 0. 4. Read the files.

Cause: `drain` waits for Server.HasStrays (internal/control/core/leaver.go). rollout.prepare (internal/control/redeploy/lend.go) asks only about the
server's routes and groups, of which it has none, and `wait --until complete` does not ask either.
A right fix: redeploy, drain and wait share one test that a server holds nothing unique, and strays are handed over unasked.

CONTROL=1 drains the returned server first. If PREVIOUS names the release before, the cluster begins on that, and really goes back to it.
"""
from rig import *

if not os.environ.get("IN_OWN_NETWORK"):  # with no user namespace, which would have no second group
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"})
own_network()
FILES = 1500
PREVIOUS = os.environ.get("PREVIOUS", BATON)


def test(pair):
    site, files = pair.make("site", servers=9), {f"f{i}": os.urandom(30000) for i in range(FILES)}
    for command in site.cmds.values():
        command[0] = PREVIOUS
    site.start(), site.ready(), site.ok("PUT", "/docs")
    each(lambda key: site.ok("PUT", "/docs/" + key, body=files[key]), files)
    site.baton("wait", "--until", "complete")
    lost = sorted(site.file_apart("docs", ["f0"], [0, 1, 2])[1])
    site.servers = [s for s in site.servers if s not in lost]
    for name in [*site.controls, *lost, *site.servers[1:]] * (PREVIOUS != BATON):
        site.stop(name)
        site.cmds[name][0] = BATON
        site.start(name), time.sleep(2), site.ready()
    site.kill(*lost)
    until(lambda: "Given up" in run("salvage", *lost, "--accept-data-loss", "--cluster", site.file).stdout, 60, "the salvage", 2)
    unreadable = lambda keys: [key for key, a in zip(keys, each(lambda key: site.call("GET", "/docs/" + key), keys)) if a.body != files[key]]
    need(at_stake := unreadable(files), "the salvage lost nothing")
    site.cmds[lost[0]][:0] = ["setpriv", "--regid", "4242", "--clear-groups"]
    subprocess.run(["nft", "-f", "-"], check=True, text=True,
        input="table ip thin { chain out { type filter hook output priority 0; meta skgid 4242 limit rate over 100 kbytes/second burst 200 kbytes drop; }; }")
    site.start(lost[0]), site.servers.append(lost[0])
    del site.cmds[lost[0]][:4]
    until(lambda: re.search(lost[0] + r" .* up", site.baton("status")), 30, "the server to return")
    say(len(at_stake), "files are only on", lost[0])
    if CONTROL:
        need(run("drain", lost[0], "--in", "3s", "--cluster", site.file, timeout=280).returncode == 0, "the drain")

    flag = f"{pair.dir}/restart-"
    redeploy = pair.spawn("redeploy", "--cluster", site.file, "--exec", f"touch {flag}$BATON_SERVER; while [ -e {flag}$BATON_SERVER ]; do sleep 0.1; done")
    while redeploy.poll() is None:
        for s in filter(lambda s: os.path.exists(flag + s), site.servers):
            site.stop(s)
            if s != site.servers[0]:
                say("emptying", s), shutil.rmtree(f"{site.disks}/{s}")
            site.cmds[s][0] = PREVIOUS
            site.start(s), os.remove(flag + s)
        time.sleep(0.05)
    site.run("wait", "--until", "complete", "--timeout", "15s"), site.run("audit")
    return (gone := len(unreadable(at_stake))), f"the redeploy exits {redeploy.returncode}, and {gone} of {FILES} files are lost"


main(test)
