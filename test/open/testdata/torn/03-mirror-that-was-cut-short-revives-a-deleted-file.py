#!/usr/bin/env python3
"""After a power cut of its machine, the mirror brings back a file that it had copied and an app has deleted, and exits 0.

Promise (docs/operate/move-in.md, P435): "It brings back no file or bucket that it has seen in Baton, and that somebody has deleted there.
So a run after the cutover undoes no app's save or delete".

Steps: a run copies a file, and Baton acknowledges it. The power fails while the mirror syncs that outcome. All unsynced bytes are lost
and nothing is torn, as on any file system. An app reads the file in Baton and deletes it. The mirror is run again, with its state.
Every new file that was under way at the cut is exposed. CONTROL=1 has the same cut, but the unsynced bytes survive. It needs minio.

Cause: the state has the synced intent, fileEntry.Sending, with no Copy. job.update (ops/mirror/move.go) and rights.toWrite look only at
Copy when the destination lacks the file, so "perhaps sent, and now absent" counts as "never sent". B7 is the like case for a save.

A right fix: doubt is no licence. Name such a file and fail, unless Baton can show that the write never took effect.
"""
from cut import *


def main():
    m = MoveIn()
    m.run()
    m.old.s3("", "PUT", "/designs/secret", body=b"plans")
    m.cut(2, r"files/.*\.log", "keep" if CONTROL else "drop", "keep")  # the first sync is the intent
    if m.c.s3("s1", "GET", "/designs/secret").body != b"plans" or m.c.s3("s1", "DELETE", "/designs/secret").status != 204:
        raise SetUp("the file was not copied")
    code, status = m.run(), m.c.s3("s1", "GET", "/designs/secret").status
    return status != 404, f"the next run exits with {code}, and the deleted file answers {status}"


own_mounts()
run(main)
