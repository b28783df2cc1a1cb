// What the keys of an epoch that has ended can still prove.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { after, before, test } from "node:test";

import { decode, encode, readStatement } from "@tuvalo/sdk";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { ChainVerifier } from "../dist/chain-verifier.js";
import { list } from "../dist/codec.js";
import { SigningKey } from "../dist/crypto/schnorr.js";
import { EpochProof, Genesis, ResultHeader, ResultStatement } from "../dist/schema/chain.js";
import { CompleteBuckets } from "../dist/schema/statement.js";
import { readKeys } from "./support.js";

let devnet;
let chainId;
let observerUrl;
let verifier;
let proofs;
let consensusKeys;

async function fetchBytes(path, options) {
  return new Uint8Array(await (await fetch(observerUrl + path, options)).arrayBuffer());
}

function certifyHeader(fields) {
  const header = decode(ResultHeader, encode(ResultHeader, fields));
  const statement = encode(ResultStatement, { ...header, resultRoot: header.hash });
  const digest = verifier.computeDigest("tuvalo/result-vote", statement);
  return { header, signatures: consensusKeys.map((key, signer) => ({ signer, signature: key.signDigest(digest) })) };
}

before(async () => {
  devnet = await Devnet.start("--traders", 2, "--markets", 1, "--epoch-blocks", 50, "--proof-profile", "none");
  const nodes = await devnet.readNodes();
  chainId = nodes.chain_id;
  observerUrl = nodes.observers[0].http_url;
  consensusKeys = await Promise.all(
    nodes.validators.map(async ({ index }) => {
      const text = await readFile(`${devnet.directory}/validator-${index}/keys/consensus.key`, "utf8");
      return new SigningKey(Buffer.from(text.split(":")[1].slice(0, 64), "hex"));
    }),
  );
  proofs = await waitUntil("the observer has the proof of epoch 3", async () => {
    const response = await fetch(`${observerUrl}/v1/raw/epochs?from=1&count=3`);
    const found = response.ok ? decode(list(EpochProof), new Uint8Array(await response.arrayBuffer())) : [];
    return found.length === 3 && found;
  });
  verifier = new ChainVerifier(chainId);
  verifier.addGenesis(decode(Genesis, await fetchBytes("/v1/raw/genesis")));
});
after(() => devnet.stop());

test("K28: the next epoch's proof bounds an epoch's results, and its results bound them closer", () => {
  for (const proof of proofs.slice(0, 2)) verifier.addEpochProof(proof);
  const { header } = proofs[1].certificate;
  const verifyHeight = (height) => verifier.verifyCertificate(certifyHeader({ ...header, height }));
  assert.throws(() => verifyHeight(header.height + 1000n), /which had ended/);
  verifier.verifyCertificate(proofs[2].certificate);
  assert.throws(() => verifyHeight(proofs[2].certificate.header.height), /which had ended/);
  verifyHeight(header.height + 1n);
});

test("K28: certified headers outside the history of the tip prove no completeness", async (context) => {
  let previousRoot = new Uint8Array(32);
  const proxy = createServer(async (request, response) => {
    const body = request.method === "POST" ? Buffer.concat(await request.toArray()) : undefined;
    const bytes = await fetchBytes(request.url, { method: request.method, body });
    if (!request.url.startsWith("/v1/raw/buckets")) return response.end(bytes);
    let lastSignatures;
    const buckets = decode(CompleteBuckets, bytes).buckets.map((bucket) => {
      const { header, signatures } = certifyHeader({ ...bucket.header, previousRoot });
      [previousRoot, lastSignatures] = [header.hash, signatures];
      return { ...bucket, header };
    });
    return response.end(encode(CompleteBuckets, { buckets, lastSignatures }));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close().closeAllConnections());
  const options = { chainId, viewerKey: (await readKeys(devnet, 0)).viewerKey, provesCompleteness: true };
  await readStatement({ ...options, observerUrl });
  const proxyUrl = `http://127.0.0.1:${proxy.address().port}`;
  await assert.rejects(readStatement({ ...options, observerUrl: proxyUrl }), /not in the certified history/);
});
