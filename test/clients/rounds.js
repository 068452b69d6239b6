// Makes every kind of call in rounds, with no retries, and prints each round's waits in ms as a line of JSON.
// Usage: rounds.js BUCKET
import assert from "node:assert";
import { randomBytes } from "node:crypto";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { S3 } from "@aws-sdk/client-s3";

const Bucket = process.argv[2];
const s3 = new S3({ maxAttempts: 1 });
let waits;

async function timed(name, work) {
  const began = performance.now();
  const result = await work();
  waits[name] = Math.max(waits[name] ?? 0, performance.now() - began);
  return result;
}

const call = (name, input) => timed(name, () => s3[name]({ Bucket, ...input }));

async function expect(Key, body) {
  const got = await timed(`get ${body.length}`, async () => buffer((await s3.getObject({ Bucket, Key })).Body));
  assert(got.equals(body), Key);
}

for (;;) {
  waits = {};
  const [small, part] = [randomBytes(300_000), randomBytes(5 << 20)];
  const first = await call("putObject", { Key: "js/a", Body: "first", IfNoneMatch: "*" });
  await call("putObject", { Key: "js/a", Body: small, IfMatch: first.ETag });
  await call("copyObject", { Key: "js/b", CopySource: `${Bucket}/js/a` });
  await call("putObject", { Key: "js/c", Body: Readable.from([small]), ContentLength: small.length });
  const upload = { Key: "js/d", UploadId: (await call("createMultipartUpload", { Key: "js/d" })).UploadId };
  const { ETag } = await call("uploadPart", { ...upload, PartNumber: 1, Body: part });
  await call("completeMultipartUpload", { ...upload, MultipartUpload: { Parts: [{ PartNumber: 1, ETag }] } });
  await expect("js/b", small);
  await expect("js/c", small);
  await expect("js/d", part);
  await call("deleteObject", { Key: "js/a" });
  const Objects = [..."bcd"].map((name) => ({ Key: `js/${name}` }));
  assert.equal((await call("deleteObjects", { Delete: { Objects } })).Errors, undefined);
  assert.equal((await call("listObjectsV2", { Prefix: "js/" })).KeyCount, 0);
  console.log(JSON.stringify(waits));
}
