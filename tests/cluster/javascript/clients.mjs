// Exercises a gateway with the AWS SDK and minio-js. test_s3_clients.py runs it.
// usage: node clients.mjs ENDPOINT_URL

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";

import { S3, paginateListBuckets } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";
import { Client } from "minio";

const endpoint = new URL(process.argv[2]);
const credentials = {
  accessKeyId: process.env.AWS_ACCESS_KEY_ID,
  secretAccessKey: process.env.AWS_SECRET_ACCESS_KEY,
};
const content = randomBytes(11 << 20);

async function checkAwsSdk() {
  const s3 = new S3({ endpoint: endpoint.href, region: "us-east-1", forcePathStyle: true, credentials });
  const bucket = { Bucket: "aws-sdk" };
  const object = { ...bucket, Key: "a b/é+.ts" };
  const checkContent = async () => assert(content.equals(await buffer((await s3.getObject(object)).Body)));
  await s3.createBucket(bucket);
  const bucketNames = [];
  for await (const page of paginateListBuckets({ client: s3, pageSize: 1 }, {})) {
    bucketNames.push(page.Buckets.map(({ Name }) => Name));
  }
  assert.deepEqual(bucketNames, [["aws-sdk"], ["default"]]);

  await s3.putObject({
    ...object, Body: Readable.from([content]), ContentLength: content.length, ContentEncoding: "gzip",
  });
  assert.equal((await s3.headObject(object)).ContentEncoding, "gzip");
  await checkContent();
  for (const checksum of [
    {}, { ChecksumAlgorithm: "SHA256" }, { ChecksumAlgorithm: "CRC64NVME" },
    { ChecksumAlgorithm: "CRC32C", ChecksumType: "FULL_OBJECT" },
  ]) {
    const tags = [{ Key: "kind", Value: "video" }];
    await new Upload({ client: s3, params: { ...object, ...checksum, Body: content }, tags }).done();
    await checkContent();
    assert.deepEqual((await s3.getObjectTagging(object)).TagSet, tags);
  }
  const { Versions } = await s3.listObjectVersions(bucket);
  const Objects = Versions.map(({ Key, VersionId }) => ({ Key, VersionId }));
  await s3.deleteObjects({ ...bucket, Delete: { Objects } });
  await s3.deleteBucket(bucket);
}

async function checkMinio() {
  const client = new Client({
    endPoint: endpoint.hostname, port: Number(endpoint.port), useSSL: endpoint.protocol === "https:",
    accessKey: credentials.accessKeyId, secretKey: credentials.secretAccessKey, partSize: 5 << 20,
  });
  await client.makeBucket("minio");
  await client.putObject("minio", "large", content);
  await client.copyObject("minio", "copy", "/minio/large");
  assert(content.equals(await buffer(await client.getObject("minio", "copy"))));
  await client.setObjectTagging("minio", "copy", { kind: "video" });
  const names = await client.listObjects("minio", "", true).map(({ name }) => name).toArray();
  assert.deepEqual(names, ["copy", "large"]);
  await client.removeObjects("minio", names);
  await client.removeBucket("minio");
  assert(!(await client.bucketExists("minio")));
}

await checkAwsSdk();
await checkMinio();
