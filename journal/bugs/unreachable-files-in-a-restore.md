# K68: the manual had files deleted that the backup had

**Found by** a tester (a model). A server rebooted during "Two zones are lost". Many lost files were not fetched, and the last step said to delete them.

**Cause.** The audit calls no file lost while a holder is down, and the steps read its list only once.

**Fix.** The steps repeat while the audit finds unreachable files, or lost ones that the mirror has not tried. Only those that the mirror names are to be deleted.

**Test.** `TestLosingTwoZones` follows the steps, but with no reboot.
