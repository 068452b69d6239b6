# Two kinds of file that the mirror got wrong

**Found by** a tester (a model). A file of one part and an empty last part was copied with another ETag, so `--lost` refused its own backup. Metadata outside ASCII from 0.3.0 was reported as not kept.

**Cause.** A first part as large as the file was taken for a store that knows no parts. Headers were compared as bytes, though one store encodes them.

**Fix.** The mirror goes by the store's count of parts, and compares metadata as text.

Two more kinds were named as failed, and not copied:

- **A header that ends in a no-break space.** The SDK signs a value without Unicode's spaces at its ends, and sends it with them. The mirror now adds such a header after the signature, or encodes it if it is metadata.
- **Headers of nearly 8 KiB with metadata outside ASCII.** A read encodes that, and the longer form was refused when it came back. A server now stores the decoded form if it needs the room, and if reads show that just as it was sent.

**Test.** `TestARepeatedRestoreBringsNoDeletedBucketBack`, `TestMetadataIsComparedAsText`, `TestTheMirrorCopiesEveryHeaderThatBatonTakes`.
