#!/usr/bin/env python3
"""Once the machine of its first endpoint has been replaced, a gateway resumes no download, and refuses to start again, for a false reason.

Promises (docs/operate/gateway.md): give it "a few servers", and it "learns the other servers". If a server dies, "a download goes on" from another.

Steps: 1. s1 advertises m1.example.test, which is first among the gateway's three endpoints. 2. Replace that machine by one with another name, as
docs/operate/deploy.md says. 3. Download 64 MiB through the gateway, and restart the servers one at a time meanwhile. 4. Restart the gateway.
It exits, and says that its key "may read every bucket's files".

Cause: as in gateway/08, the gateway's own calls have the first endpoint as their Host (newCall, client/client.go), and get 400.
Besides, mayGetAnyBucket (client/forward.go) takes every 4xx but 403 for a right to read, so any 400 or 429 is ErrKeyTooStrong.
A right fix: that of gateway/08, and only 404 NoSuchBucket shows a right.

CONTROL=1 gives the new machine the old name. The names are in a hosts file of the script's own mount namespace.
"""
from rig import *

own_network()


def test(pair):
    with open(f"{pair.dir}/hosts", "w") as f:
        f.write("127.0.0.1 localhost m1.example.test m7.example.test\n")
    subprocess.run(["mount", "--bind", f.name, "/etc/hosts"], check=True)
    site, body = pair.make("site"), os.urandom(64 << 20)
    site.cmds["s1"] += ["--advertise", "m1.example.test"]
    site.start(), site.ready()
    site.ok("PUT", "/designs"), site.ok("PUT", "/designs/file", body=body)
    gateway = pair.gateway(site, endpoints=[site.url("s1").replace("127.0.0.1", "m1.example.test"), site.url("s2"), site.url("s3")])
    site.ok("HEAD", "/designs/file", server=gateway.url)
    site.stop("s1")
    site.cmds["s1"][-1] = "m1.example.test" if CONTROL else "m7.example.test"
    site.start("s1"), site.ready()

    conn = http.client.HTTPConnection(host := f"127.0.0.1:{gateway.port}", timeout=60)
    url, headers = S3(site.info).sign("GET", host, "/designs/file", {}, {})
    conn.request("GET", url, headers=headers)
    download, got = conn.getresponse(), b""
    for s in site.servers:
        got += download.read(1 << 20)
        site.kill(s), site.start(s), site.ready()
    with contextlib.suppress(http.client.HTTPException, OSError):
        got += download.read()
    gateway.kill(), gateway.wait()
    again = pair.spawn(*gateway.args[1:])
    exited = until(lambda: again.poll() is not None, 5)
    return got != body or exited, f"the download {'ended well' if got == body else 'broke off'}, and the gateway " + (
        "exits at its restart: " + again.log().strip()[-200:] if exited else "restarts")


main(test)
