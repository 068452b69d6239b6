// Uploads a tree, copies it within its bucket, or downloads the copy, with the JavaScript SDK's default settings.
// Usage: tree.js up|copy|down BUCKET DIRECTORY
import { createReadStream } from "node:fs";
import { mkdir, readdir, stat, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { CopyObjectCommand, GetObjectCommand, S3Client, paginateListObjectsV2 } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";

const [action, Bucket, root] = process.argv.slice(2);
const client = new S3Client();

async function* names(Prefix) {
  for await (const page of paginateListObjectsV2({ client }, { Bucket, Prefix })) {
    yield* (page.Contents ?? []).map((file) => file.Key.slice(Prefix.length));
  }
}

if (action === "up") {
  for (const name of await readdir(root, { recursive: true })) {
    if ((await stat(join(root, name))).isFile()) {
      await new Upload({ client, params: { Bucket, Key: `tree/${name}`, Body: createReadStream(join(root, name)) } }).done();
    }
  }
} else if (action === "copy") {
  for await (const name of names("tree/")) {
    const CopySource = encodeURIComponent(`${Bucket}/tree/${name}`);
    await client.send(new CopyObjectCommand({ Bucket, Key: `copy/${name}`, CopySource }));
  }
} else {
  for await (const name of names("copy/")) {
    const { Body } = await client.send(new GetObjectCommand({ Bucket, Key: `copy/${name}` }));
    await mkdir(dirname(join(root, name)), { recursive: true });
    await writeFile(join(root, name), Body);
  }
}
