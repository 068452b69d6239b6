# Splitting `server/object`

**Problem.** One `Service` of 3,700 lines had files, uploads, quotas, rights, audits, restores and buckets. Each request copied it to carry its caller, so all its state had to be behind pointers, and work that outlived a request needed a `root` copy. The S3 front end had two sets of backends, and a function to confine them.

**Now.** `upload` imports `object`, which imports `quota` and `access`. The audit's pages are in `audit`. Each call takes an `access.Caller`, and makes an `access.Pass` of it, which has the guarded coordinator and the gate. Behaviour did not change.

| Option | Why not, or why |
|---|---|
| A `Caller` field in `Write` and `Read` | The zero `Caller` is the root, so a forgotten field would give a key every right. Not built. |
| A `Caller` argument (chosen) | The compiler asks for it. Tests bind it once, in `s3test.Session`. |

One call goes against the imports: a write that replaces a file of parts must have them freed. That is the function `FreeParts` in `object.Options`. Reading a file of parts needs only records, so it stays in `object`.

**Cost.** The split deleted the copy of the service, `root` and `Confine`, but added package clauses, constructors and 130 lines of `Session`. It saved no lines.
