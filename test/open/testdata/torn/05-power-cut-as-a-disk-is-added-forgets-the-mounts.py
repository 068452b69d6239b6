#!/usr/bin/env python3
"""A power cut while a server takes a new disk makes it forget its other disks. It then writes pieces under an unmounted mount point.

Promise (docs/operate/disks.md): if a further disk is missing or empty at a start, the server "writes nothing to that directory".

Steps: s1 has a first disk, and a second on a mount of its own. It is restarted with a third. The power fails during the sync of the first
disk's mounts.json, whose new length survives without its bytes. The second disk does not mount after the cut (the manual says `nofail`).
CONTROL=1 has the same cut, but the file keeps its old content.

Cause: rememberMounts (store/pieces/mounts.go) replaces the file in place, by createFile with O_TRUNC, and readMounts takes a damaged
file for "no other disks". So any cut between the truncation and the sync will do. All disks rewrite theirs at the same start.

A right fix: replace the file atomically.
"""
from cut import *


def main():
    sh("mount", "-t", "tmpfs", "shm", "/dev/shm")
    c = CutCluster(3)
    second = c.root + "/second"
    c.tmpfs(second, "300M")
    c.dirs["s1"].append(second)
    c.up().bucket("designs")
    c.stop("s1", signal.SIGTERM)
    c.dirs["s1"].append(c.root + "/tool/third")
    c.fs("hold", 1, "mounts.json")
    c.start("s1")
    time.sleep(2)
    if not c.fs("held"):
        raise SetUp("mounts.json was not synced")
    c.kill_all()
    say([line for line in c.reboot("drop" if CONTROL else "zeros", "keep", "^c|index|seg$") if "mounts" in line])
    sh("umount", second)
    c.start_all()
    if not all(map(c.ready, c.names)):
        raise SetUp("the cluster did not start")
    c.wait("complete", 30)
    print(*[line for line in c.cli("status").stdout.splitlines() if second in line], sep="\n")
    written = os.listdir(second)
    return bool(written), f"under the unmounted mount point, the server has written {written or 'nothing'}"


own_mounts()
run(main)
