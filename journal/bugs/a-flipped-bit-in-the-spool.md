# A flipped bit in the spool (K55)

**Found by** a tester (a model), who flipped one bit of the file in which a slow client's bytes wait. An upload was acknowledged and stored with the wrong byte, and a download served it.

**Cause.** The client's digests were checked before the bytes went to the spool, and the stored checksum was computed from what came back. On the way out the order was reversed. The spool had no checksum.

**Fix.** A queue keeps a CRC of every 8 KiB in memory, and gives out no byte before it has checked that block. An upload then gets 500, and a download is cut. The spool is the only place where bytes rest outside the two stores.

**Cost.** A CRC on each side for slow clients, and 4 bytes of memory for every 8 KiB that waits.

**Test.** `TestAQueueGivesOutNoDamagedByte`.
