// Begins a session for "ann/" in BUCKET with the JavaScript SDK, and uses it. The bucket has the file bob/a.
import assert from "node:assert/strict";
import { GetObjectCommand, PutObjectCommand, S3Client } from "@aws-sdk/client-s3";
import { AssumeRoleCommand, STSClient } from "@aws-sdk/nested-clients/sts"; // the one that the SDK's own credential providers use

const Bucket = process.argv[2];
const sts = new STSClient({
  endpoint: process.env.AWS_ENDPOINT_URL,
  credentials: { accessKeyId: process.env.AWS_ACCESS_KEY_ID, secretAccessKey: process.env.AWS_SECRET_ACCESS_KEY },
});
const assume = (Effect) =>
  sts.send(
    new AssumeRoleCommand({
      RoleArn: "arn:aws:iam::000000000000:role/app",
      RoleSessionName: "ann",
      Tags: [],
      Policy: JSON.stringify({ Statement: { Effect, Action: "s3:*", Resource: `arn:aws:s3:::${Bucket}/ann/*` } }),
    }),
  );
await assert.rejects(assume("Deny"), { name: "MalformedPolicyDocumentException" });

const { AccessKeyId: accessKeyId, SecretAccessKey: secretAccessKey, SessionToken: sessionToken } = (await assume("Allow")).Credentials;
const s3 = new S3Client({ credentials: { accessKeyId, secretAccessKey, sessionToken } });
await s3.send(new PutObjectCommand({ Bucket, Key: "ann/js", Body: "hers" }));
assert.equal(await (await s3.send(new GetObjectCommand({ Bucket, Key: "ann/js" }))).Body.transformToString(), "hers");
await assert.rejects(s3.send(new GetObjectCommand({ Bucket, Key: "bob/a" })), { name: "AccessDenied" });
