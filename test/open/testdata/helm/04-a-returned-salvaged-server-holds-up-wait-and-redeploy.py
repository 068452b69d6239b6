#!/usr/bin/env python3
"""A salvaged server that returns after its lost files were written again holds up `wait --until complete` and a redeploy, though it has nothing
that is needed. Both pass at once at 0.5.0. With default settings it was still so after 7 minutes.

Promise (docs/operate/redeploy.md): a server is kept running "while it has what may be the last copies". The steps are those of
docs/operate/troubleshooting.md, "Two servers are lost".

Steps: 1. Save files. Three holders of some die, and are salvaged. 2. Write the lost files again. `wait` exits 0. 3. One server turns up, and is started.
4. `wait --until complete` and `redeploy` time out, "waiting for s1 to hand over what may be the only copies of files". Every file is whole.

Cause (from reading): Term.HasLastStrays (internal/control/core/strays.go) counts the pieces of replaced files, since Holder.harmlessStrays is 0 on a server
that was written off. They are proved dead only under a floor that was fixed `grace` after they were written (sweepable), and nothing asks for such a window.
So it takes files from the last `grace` (5 min) before the route's latest window, and lasts until a renewal (1 h). A redeploy's default timeout is 10 min.
A right fix: the controller renews the routes that such pieces wait for.

CONTROL=1 leaves out step 2. PATIENCE is the redeploy's timeout, and SETTINGS has words for --set.
"""
from helm import *
PATIENCE = os.environ.get("PATIENCE", "60s")


def test(pair):
    site, files = pair.make("site", servers=9, settings=os.environ.get("SETTINGS", "").split()), {f"f{i}": os.urandom(100000) for i in range(120)}
    site.start(), site.ready(), site.ok("PUT", "/docs")
    save = lambda keys: each(lambda key: site.ok("PUT", "/docs/" + key, body=files[key]), keys)
    save(files), site.baton("wait", "--until", "complete")
    lost = sorted(site.file_apart("docs", ["f0"], [0, 1, 2])[1])
    site.servers = [s for s in site.servers if s not in lost]
    site.kill(*lost)
    until(lambda: "Given up" in run("salvage", *lost, "--accept-data-loss", "--cluster", site.file).stdout, 60, "the salvage", 2)
    audit = lambda: [f["key"] for f in json.loads(run("audit", "--json", "--cluster", site.file).stdout)["lost"]]
    need(gone := audit(), "the salvage lost nothing")
    time.sleep(25)  # the salvage's own handovers end
    if not CONTROL:
        save(gone)  # step 4 of the manual: "restore, rewrite or delete each lost file"
        audit(), site.baton("wait", "--until", "complete", "--timeout", "40s"), time.sleep(8)
    site.start(lost[0]), site.servers.append(lost[0]), time.sleep(8)
    say("lost files:", len(audit()))
    waited = site.run("wait", "--until", "complete", "--timeout", "20s")
    p = redeploy(pair, site, lambda s: (site.stop(s), site.start(s)), "--timeout", PATIENCE)
    need(all(site.read("/docs/" + key) == files[key] for key in files), "the files")
    return "only copies" in p.text, f"every file is whole; wait exits {waited.returncode}, and the redeploy {p.returncode}"


main(test, 800)
