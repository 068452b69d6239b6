# The documented backup dropped files (K7)

**Found by** a tester (a model). The manual's `rclone sync` left out `a//b`, `/lead`, `./here`, `x/../y` and `folder/`, merged two Unicode spellings of a name, kept old bytes if size and `mtime` were equal, and missed a changed Content-Type. It exited 0.

**Cause.** rclone treats keys as file paths, and judges change by size and a time that clients supply.

**Fix.** `baton mirror` takes keys as they are. It remembers how each store listed a file when the two were equal, and looks again when either listing differs. A listing shows whole seconds, so it waits until a file is 4 s old by its own store's clock before it trusts that look. It checks the bytes against the ETag, and reads the headers back.

**Cost.** A copied file takes a HEAD at each store besides its GET and PUT.

**Test.** `TestAMirrorCopiesEveryKeyExactlyAndNoticesEveryChange`, and `TestMovingInBackingUpAndRestoring`, which runs the manual's commands and moves in from rclone's S3 server.

**Memory.** An unchanged run between two fake stores had a peak resident size of 41 MiB at 100,000 keys, and 51 MiB at ten million. Its live heap was 2.2 MiB after a quarter, a half and three quarters of those.
That is one run each, on 2 threads of an AMD EPYC VM, with `go test ./internal/ops/mirror -run - -bench Unchanged -benchtime 10000000x`. A first copy of that size has not been run, nor has the mirror been timed beside rclone.
