#!/usr/bin/env python3
"""Puts gateways of several builds in turn before one cluster of six servers, and prints what a call costs.

    gateway-cells.py [--tls] [--rounds 3] [--scale 1] [--cells 4k,300k] PROGRAM_OF_THE_CLUSTER GATEWAY...
"""
import argparse, json, os, signal, statistics, subprocess, tempfile, time

CELLS = {  # the loads that run together, each with its rate. The waits are those of the first.
    "4k": [(4000, "--size 4KiB --puts 0.22 --keys 10")],
    "300k": [(1500, "--size 300KB --tail 1 --puts 0.22 --keys 5")],
    "300k-get": [(1500, "--size 300KB --tail 1 --puts 0 --keys 5")],
    "32m-get": [(24, "--size 32MiB --puts 0 --buckets 2 --keys 3")],
    "4k-get-paused": [(4000, "--size 4KiB --puts 0 --keys 10")],  # the gateway is stopped for the first second
    "4k-beside-32m": [(2000, "--size 4KiB --puts 0 --keys 10"), (24, "--size 32MiB --puts 0 --buckets 2 --keys 3")],
}
p = argparse.ArgumentParser()
p.add_argument("--tls", action="store_true")
p.add_argument("--rounds", type=int, default=3)
p.add_argument("--seconds", type=int, default=4)
p.add_argument("--scale", type=float, default=1)
p.add_argument("--cells", default=",".join(CELLS))
p.add_argument("cluster")
p.add_argument("gateways", nargs="+")
a = p.parse_args()


def cpu(pids):
    return sum(int(x) for pid in pids for x in open(f"/proc/{pid}/stat").read().split()[13:15]) * 1e4


def sockets(pid, ports):
    own = set()
    for fd in os.listdir(f"/proc/{pid}/fd"):
        try:
            own.add(os.readlink(f"/proc/{pid}/fd/{fd}")[8:-1])
        except OSError:
            pass
    rows = [l.split() for l in open("/proc/net/tcp").readlines()[1:]]
    to_servers = [r for r in rows if int(r[2][-4:], 16) in ports]  # with those that were closed in the last minute
    return sum(r[9] in own for r in to_servers), {(r[1], r[2]) for r in to_servers}


with tempfile.TemporaryDirectory() as d:
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    up = subprocess.Popen([a.cluster, "up", "--dir", d, "--port", "21000", "--set", "grace=2s"] + ["--tls"] * a.tls, **quiet)
    try:
        while not os.path.exists(file := d + "/cluster.json"):
            time.sleep(0.1)
        info = json.load(open(file))
        key = json.loads(subprocess.check_output([a.cluster, "key", "create", "gw", "--gateway", "--json", "--cluster", file]))
        json.dump({**info, **key}, open(d + "/gateway.json", "w"))
        servers, ports = [s["pid"] for s in info["servers"]], {int(s["endpoint"].split(":")[-1]) for s in info["servers"]}
        env = {**os.environ, "AWS_ACCESS_KEY_ID": info["access_key"], "AWS_SECRET_ACCESS_KEY": info["secret_key"]}
        for cell in a.cells.split(","):
            results = {g: [] for g in a.gateways}
            for g in a.gateways * a.rounds:
                gateway = subprocess.Popen([g, "gateway", "--cluster", d + "/gateway.json", "--listen", "127.0.0.1:21200"], **quiet)
                try:
                    time.sleep(0.5)
                    start = time.time() + 2.5 / min(a.scale, 1)
                    at = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(start)) + f"{start % 1:.3f}Z"[1:]
                    loads = [subprocess.Popen([a.cluster, "bench", "--endpoints", "http://127.0.0.1:21200", "--json", "--new-keys", "0",
                                               "--deletes", "0", "--heads", "0", "--lists", "0", "--rate", str(rate * a.scale), "--duration", f"{a.seconds}s",
                                               "--start-at", at, *flags.split()], env=env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) for rate, flags in CELLS[cell]]
                    time.sleep(start - time.time())
                    before, (_, earlier) = (cpu([gateway.pid]), cpu(servers)), sockets(gateway.pid, ports)
                    if cell.endswith("paused"):
                        gateway.send_signal(signal.SIGSTOP)
                        time.sleep(1)
                        gateway.send_signal(signal.SIGCONT)
                    time.sleep(start + a.seconds - time.time())
                    after = cpu([gateway.pid]), cpu(servers)
                    held, later = sockets(gateway.pid, ports)
                    waits = [json.loads(l.communicate()[0])["waits"] for l in loads][0]
                    assert not any(l.returncode for l in loads), "a call has failed"
                    spent = [(y - x) / waits["count"] for x, y in zip(before, after)]
                    results[g].append((spent[0], spent[1], waits["p50_ms"], waits["p99_ms"], waits["p999_ms"], held, len(later - earlier)))
                finally:
                    gateway.kill()
                    gateway.wait()
            for g, runs in results.items():
                columns = zip("gw srv p50 p99 p999 fds dials".split(), zip(*runs))
                show = lambda x: f"{x:.0f}" if x >= 20 else f"{x:.1f}".removesuffix(".0")
                print(cell, g[-10:], *(f"{n} {show(statistics.median(v))}({show(min(v))}-{show(max(v))})" for n, v in columns), flush=True)
    finally:
        up.send_signal(signal.SIGINT)
        up.wait()
