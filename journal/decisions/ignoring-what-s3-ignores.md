# Ignoring what S3 ignores

The front end used to refuse every `x-amz-*` header and every parameter that an operation did not list. That could never give a wrong result, and six clients passed.
The next ones did not: `mc mirror -a` adds `metadata=true` to a listing, s3fs-fuse sends `x-amz-metadata-directive` with a plain PUT, and DuckDB signs with an empty region.

## A list of features, and not of exceptions

| Option | Why not, or why |
|---|---|
| Add each case to the list of what is allowed | The list had been growing that way, and every new client needed a release. |
| Ignore all that is unknown | `PUT /bucket/key?retention` would store its XML as the file, and `DELETE /bucket?policy` would delete the bucket. |
| **Refuse the features that S3 has and Baton lacks, and ignore the rest** | Chosen. The list was drawn from the headers and subresources in the S3 model of botocore 1.43. |

The price is that a header which S3 gains later is ignored until somebody lists it. So headers are listed by family, such as `x-amz-object-lock-*`.
For parameters one rule covers the worst case: on a write, an unknown name with no value is refused, because that is how S3 selects a call.

The first draft still refused unknown `X-Baton-*` headers, and `s3cmd modify` still failed. It sends back every header that HEAD gave it, `X-Baton-Version` among them. Only the real client showed that.

## Forms

A write needs its size before its first byte, and a form does not state it. It could be worked out from `Content-Length` if the file were the last field, but a page's button often follows it.
So the file goes to the spool, which costs a second write from 64 KiB on. That cost was not measured. The policy's limit is applied as the bytes arrive.

A form's HTTP headers are not signed. Once the policy has been checked, the fields replace them, so the rest of the path is that of a PUT and the holder cannot add metadata or a condition.

## A tab in metadata

botocore signs a tab in a header as a space, and Baton's signer kept it. The server now tries the other spelling if the first fails and a header has a tab.

## Results

ceph/s3-tests, run [as before](../runs/runs-of-the-checks.md#cephs3-tests) on three servers, but with `baton` as every user's id and name:

| | Pass | Fail | Skip |
|---|---|---|---|
| Just before `eecb0dd` | 260 | 530 | 93 |
| With its changes | 289 | 501 | 93 |

All of the 260 still pass. Of the 29 more, 21 are forms. Some form tests that expect 403 passed before only because every form got that. The 12 that fail make a bucket public, or need tags or encryption.

mc, s3cmd, s5cmd and pyarrow run in `TestMoreClients`. **DuckDB and s3fs-fuse have not been run**, only requests like theirs. DuckDB reads S3 through an extension that it downloads,
and it refuses conda-forge's build of that extension because it is unsigned.
A later try met the same refusal with conda-forge's DuckDB 1.5.1, and left its check of signatures on. PyPI's `duckdb` could not be installed on that machine.

## Details that the manual leaves out

These hold at format 7, and go with [reference/s3.md](../../docs/reference/s3.md).

An XML body may be in UTF-8, US-ASCII or ISO-8859-1. It gets `MalformedXML` if it has an unknown or repeated element, an attribute, an empty number, or text after its end.

A copy onto itself, also of `?versionId=null`, replaces only the value that it read. It gets 503 if other writes beat it four times.
