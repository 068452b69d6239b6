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
