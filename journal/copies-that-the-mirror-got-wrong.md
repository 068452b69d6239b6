# Two kinds of file that the mirror got wrong

**Found by** a tester (a model). A file of one part and an empty last part was copied with another ETag, so `--lost` refused its own backup. Metadata outside ASCII from 0.3.0 was reported as not kept.

**Cause.** A first part as large as the file was taken for a store that knows no parts. Headers were compared as bytes, though one store encodes them.

**Fix.** The mirror goes by the store's count of parts, and compares metadata as text. Still open: a file whose metadata outside ASCII passes 8 KiB once it is encoded, or whose header ends in a no-break space, is named as failed and not copied.

**Test.** `TestARepeatedRestoreBringsNoDeletedBucketBack`, `TestMetadataIsComparedAsText`.
