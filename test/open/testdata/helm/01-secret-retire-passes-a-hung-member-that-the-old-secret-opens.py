#!/usr/bin/env python3
"""`secret retire` gives the all-clear while the retired secret still opens the disk of a member whose disk has hung.

Promise (docs/operate/encryption.md): a retired secret no longer opens a process's directories. "For control members that holds once all have
[started with it], and most servers run: `baton secret retire` names them until then."

Steps: 1. Rotate as docs/operate/access.md says. 2. In step 5, c1's disk hangs (fsfreeze) after its restart. c2 and c3 are restarted.
3. Step 6, `secret retire`, names nobody, not even as "Not answering". 4. Read c1's disk, which is the one that goes back to its maker, with the old line alone.

Cause: ledger.AwaitRenewal (internal/control/ledger/renew.go) ignores a.err, and a hung or stuck member answers status with errHangs, so it counts as not
stale. The list of silent processes is made by a TLS handshake, which that member still passes.
A right fix: name each member whose status fails.

CONTROL=1 leaves the disk alone.
"""
from helm import *
import thief


def test(pair):
    site = monitored(pair.make("a", servers=3))
    disk, old = f"{site.disks}/c1", open(site.secret).read().split()[0]
    subprocess.run(f"mkdir {disk} && truncate -s 400M {pair.dir}/image && mkfs.ext4 -q {pair.dir}/image && mount -o loop {pair.dir}/image {disk} && rmdir {disk}/lost+found", shell=True, check=True)
    try:
        site.start(), site.ready()
        names = [f"merger-plans-{i}" for i in range(5)]
        each(lambda b: site.ok("PUT", "/" + b), names)
        shown = lambda c: [n for n in names if any(n.encode() in plain for _, plain in thief.configs(f"{site.disks}/{c}", old))]

        def restart(*which):
            for n in which:
                site.stop(n), site.start(n)
                member_ready(site, n) if n in site.controls else site.baton("wait", "--until", "complete")
        site.baton("secret", "rotate"), restart(*site.servers, *site.controls), site.baton("secret", "retire")
        site.info = json.load(open(site.file))
        restart(*site.servers, "c1")
        if not CONTROL:
            subprocess.run(["fsfreeze", "-f", disk], check=True)
        restart("c2", "c3"), time.sleep(8)
        said = site.run("secret", "retire")
        need(said.returncode == 0, "secret retire"), say(site.baton("status").splitlines()[0])
        opened = {c: len(shown(c)) for c in site.controls}
        return any(n and c not in said.stdout and site.controls[c] not in said.stdout for c, n in opened.items()), f"it says {said.stdout.strip()!r}; the old secret shows so many of 5 names: {opened}"
    finally:
        subprocess.run(["fsfreeze", "-u", disk], capture_output=True)
        site.kill(*site.procs), subprocess.run(["umount", disk])


main(test)
