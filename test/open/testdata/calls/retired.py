"""The set-up of scripts 01 and 02."""
from goapp import *

BUCKETS = [f"team-{i:02}" for i in range(24)]


def paths(client):
    return [f"/{bucket}/{client}-{i}" for i, bucket in enumerate(BUCKETS)]


def warm_clients(pair):
    """A cluster of four servers. A gateway and a Go client know the first three, and have each saved a file in every bucket."""
    site = pair.one(servers=4)
    each(lambda bucket: site.ok("PUT", "/" + bucket), BUCKETS, 1)
    key, endpoints = site.json("key", "create", "app", "--write", ",".join(BUCKETS)), list(map(site.url, site.servers[:3]))
    gateway = pair.gateway(site, endpoints=endpoints)
    clients = {"gateway": lambda *a, **k: site.call(*a, server=gateway.url, key=key, **k), "go": App(pair, key, endpoints)}
    for name, call in clients.items():
        for path in paths(name):
            need(call("PUT", path, body=b"old").status == 200, "the first save failed")
    return site, clients


def retire_and_reuse(pair, site, **how):
    """Retires s4, and returns a new cluster. Only its S3 port is used again, so the clusters' servers never meet."""
    time.sleep(1)
    say(site.baton("drain", "s4", "--in", "4s").strip().splitlines()[-1])
    site.stop("s4")
    shutil.rmtree(f"{site.disks}/s4")
    other = pair.make("other", servers=4, **how)
    if not CONTROL:
        command = other.cmds["s4"]
        command[command.index("--listen") + 1] = f"127.0.0.1:{site.port('s4')}"
    other.start()
    other.servers.remove("s4")
    other.ready()
    until(lambda: other.call("GET", "/-/ready", server=(other if CONTROL else site).url("s4")).status == 200, 30, "the new s4")
    return other
