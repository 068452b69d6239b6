"""Additions to rig.py."""
from rig import *
if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], {**os.environ, "IN_OWN_NETWORK": "1"})
subprocess.run("ip link set lo up && mount -t tmpfs shm /dev/shm", shell=True, check=True)


def redeploy(pair, site, restart, *flags, program=BATON):
    flag, t = f"{pair.dir}/restart-", time.time()
    p = subprocess.Popen([program, "redeploy", "--cluster", site.file, *flags, "--exec", f"touch {flag}$BATON_SERVER; while [ -e {flag}$BATON_SERVER ]; do sleep 0.05; done"],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, "XDG_CACHE_HOME": pair.dir})
    pair.others.append(p)
    while p.poll() is None:
        for s in [s for s in site.servers if os.path.exists(flag + s)]:
            restart(s), os.remove(flag + s)
        time.sleep(0.05)
    p.text = " | ".join(p.stdout.read().splitlines()[-3:])
    say(f"redeploy exits {p.returncode} after {time.time() - t:.0f} s:", p.text)
    return p


def member_ready(site, c):
    import urllib.request
    def ok():
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{site.base + 40 + int(c[1])}/-/ready", timeout=2).status == 200
        except OSError:
            return False
    until(ok, 60, c + " to be ready", 0.02)


def monitored(site):
    for c in site.controls:
        site.cmds[c] += ["--monitor-listen", f"127.0.0.1:{site.base + 40 + int(c[1])}"]
    return site


class Load:
    """Saves new files with a team's key, through any server that takes the connection."""
    def __init__(self, site, buckets=4):
        self.site, self.saved, self.bad, self.on, self.buckets = site, {}, [], True, [f"team{i}" for i in range(buckets)]
        for b in self.buckets:
            site.ok("PUT", "/" + b)
        self.key = site.json("key", "create", "load", *[x for b in self.buckets for x in ("--write", b)])
        beside(self.run)

    def run(self):
        import random
        for i in range(20000):
            if not self.on:
                return
            path, body = f"/{random.choice(self.buckets)}/f{i}", os.urandom(random.choice([100, 30000]))
            a = self.site.call("PUT", path, body=body, key=self.key, server=random.choice(self.site.servers), timeout=8)
            if a.status == 200:
                self.saved[path] = body
            elif a.status:
                self.bad.append((round(time.time() - T0), a.status))
            time.sleep(0.04)

    def check(self):
        self.on = False
        time.sleep(0.5)
        wrong = sum(each(lambda p: self.site.call("GET", p, key=self.key).body != self.saved[p], list(self.saved)))
        say(len(self.saved), "saved,", wrong, "wrong,", len(self.bad), "refused", self.bad[:8])
        return wrong
