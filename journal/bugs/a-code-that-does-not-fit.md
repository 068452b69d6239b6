# K103: files were coded while the code was shown as none

**Found by** a tester (a model).

**How it showed.** After `--set code=6+3` on six servers, `status` said `none`, and new files were coded at 3+3.

**Cause.** The wide groups were closed only when another code took their place.

**Fix.** While no code fits, every group that still codes is closed, so new files go to groups of copies.

**Cost.** Such a cluster needs the space of three copies for new files, as the manual says.

**Test.** `TestNewFilesKeepCopiesWhileTheCodeIsShownAsNone`.
