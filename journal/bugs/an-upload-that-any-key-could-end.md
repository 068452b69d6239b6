# A key that may not destroy could end others' uploads

**Found by** a tester (a model), as `keys/01`. The fixer (a model) found the case of Complete by reading.

**How it showed.** A `--no-destroy` key aborted another key's upload, with its acknowledged parts. It also stored parts where versioning was off.

**Cause.** The key's one guard was on the mode of a file's window. Uploads and parts are in no mode, and no record said whose an upload was.

**Fix.** From format 6 an upload's record names its key. Such a key aborts or completes only its own, since a Complete destroys the parts that it leaves out. It begins an upload or sends a part only where versioning is enabled. It may add parts to another's upload, which destroys nothing: a Complete takes the sending whose ETag it names.

**Cost.** It cannot abort an upload from before format 6, which then expires. It can still complete any of those, or the upgrade would have failed its own.

**Test.** `TestAKeyThatMayNotDestroyEndsOnlyItsOwnUploads`.
