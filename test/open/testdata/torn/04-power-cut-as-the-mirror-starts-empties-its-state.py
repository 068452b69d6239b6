#!/usr/bin/env python3
"""A power cut as the mirror opens its state empties that in silence. The next run brings back all that apps have deleted, and exits 0.

Promise (docs/operate/move-in.md, P435): with its state, a run after the cutover undoes no app's save or delete.

Steps: ten files are moved in, a second run brings one more, and apps delete five.
The power fails during the next run's second sync of the folder STATE/files. Of the
unsynced changes of names, the removal survives and the creations do not. The mirror is run again. CONTROL=1 lets them all survive.
That is Baton's own model (disk.FS: "A new or removed name may be undone by a power loss until SyncDir returns"), and that of POSIX.
A file system with a journal, such as ext4, keeps those changes in order, so it should NOT show there. It needs minio.

Cause: at each start Pebble creates a manifest and a marker, and removes the old marker, before it syncs the folder. With no marker it
begins a new database. The servers guard against just that (disk.indexFiles.Create), but openState (ops/mirror/state.go) uses plain Pebble.
If only the manifest's name is lost, every later run fails: "could not open manifest file".

A right fix: open the state through the same guard, and refuse a folder that has tables and no marker.
"""
from cut import *


def main():
    m, paths = MoveIn(), [f"/designs/{i}" for i in range(10)]
    for path in paths:
        m.old.s3("", "PUT", path, body=b"plans")
    time.sleep(5)  # the second run would note younger files again
    m.run()
    m.old.s3("", "PUT", "/designs/late", body=b"plans")
    if m.run() or any(m.c.s3("s1", "DELETE", path).status != 204 for path in paths[:5]):
        raise SetUp("the files were not moved in")
    m.cut(2, "files/$", "drop", "keep" if CONTROL else "removals")
    code = m.run()
    back = sum(m.c.s3("s1", "GET", path).status != 404 for path in paths[:5])
    return back > 0, f"the next run exits with {code}, and {back} of 5 deleted files are back"


own_mounts()
run(main)
