# Trying to get past a prefix, an expiry and a public prefix

**Problem.** [Narrow keys](narrow-keys.md) and [public files](tags-and-public-files.md) had been tested only by their author.

**Method.** A model that wrote none of the code read the gate, and then sent calls to three servers of 8296373d. Paths went out as written, since an SDK would tidy them. Each call was made four ways: directly and through `baton gateway`, with and without versioning.
The files out of reach held a marker, which no answer might show. Afterwards the root checked their bytes, tags and versions, and an open upload's part.

**Result.** Nothing got past, in 1,204 checks. No code was changed.

| Kind | Checks | What was tried |
|---|---|---|
| Files | 240 | Reads, writes, tags, attributes and reservations of `in`, `in0…`, `IN/…` and `out/…`, by a key for `in/` |
| Encodings | 60 | `..` plain and encoded once or twice, backslashes, NUL, overlong UTF-8, a wide slash, a doubled slash |
| Copies | 188 | Such sources, for a file and for a part; another bucket; another file's version; a target outside |
| Versions | 8 | Another file's version id under the key's own file; an old version of a file outside |
| Multipart | 32 | Another's upload id, under its own name and under the key's |
| Listings | 200 | All four kinds: short, absent and repeated prefixes, markers outside, made-up tokens, a delimiter inside the prefix |
| Buckets | 76 | Reading, setting and removing their settings |
| DeleteObjects | 12 | Mixed keys, by name and by version |
| Forms | 28 | `${filename}`, two keys, a key in the path |
| Public files | 224 | Neighbours, encodings, listings, old versions, tags, writes, overridden headers; a read straight after a block, or the policy's removal |
| Expiry | 52 | Signed calls, presigned URLs of both versions, a form, Complete, and a PUT whose body was still arriving |
| State afterwards | 44 | |
| Calls that must work | 40 | |

**Wrong guesses.** Twelve checks failed, all by the script's own mistakes. Four expected `?versionid=`, in lower case, to be refused: it is ignored, and the public current version is served. Eight expected a URL of Signature Version 2 to write until its key expired: such a URL never writes.
Eight other calls were refused for their signature, so they say nothing about the prefix.

**Not tried.** Buckets named in the host, TLS, skewed clocks, faults, `--no-destroy`, and the gateway's tickets. By the code, a ticket lets the gateway finish a download whose key has expired meanwhile, as the manual says for a revoked one.
