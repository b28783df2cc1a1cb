// The SDK authenticates a validator by the signature of its consensus key on its TLS certificate.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Devnet } from "../../../tests/harness/devnet.js";
import { verifyEndorsement } from "../dist/endorsement.js";
import { ChainVerifier, openTlsTransport } from "../dist/index.js";
import { ValidatorLink } from "../dist/validator-link.js";
import { connectTrader, readKeys, timeoutMs } from "./support.js";

const yearMs = 365 * 86_400_000;

let devnet;
let verifier;
let validators;
let certificate;

async function openLink(address, consensusKey, openTransport = openTlsTransport) {
  const link = new ValidatorLink({ verifier, openTransport, transferTimeoutMs: timeoutMs });
  await link.open(address, consensusKey, timeoutMs).finally(() => link.close());
}

before(async () => {
  devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  const nodes = await devnet.readNodes();
  verifier = new ChainVerifier(nodes.chain_id);
  await openLink(nodes.validators[0].client_address, undefined, (options) =>
    openTlsTransport({ ...options, checkCertificate: (shown) => options.checkCertificate((certificate = shown)) }),
  );
  validators = verifier.getCommittee().validators;
});
after(() => devnet.stop());

test("a link opens only to the holder of the expected consensus key", async () => {
  const [{ addresses, consensusKey }, other] = validators;
  await openLink(addresses.client, consensusKey);
  await assert.rejects(openLink(addresses.client, other.consensusKey), /does not name the validator's consensus key/);
});

test("a transport that skips the certificate check is refused", async () => {
  const [{ addresses, consensusKey }] = validators;
  const openTransport = (options) => openTlsTransport({ ...options, checkCertificate() {} });
  await assert.rejects(openLink(addresses.client, consensusKey, openTransport), /did not call checkCertificate/);
});

test("an endorsement is valid only for its chain, TLS key and expiry", () => {
  const [{ consensusKey }] = validators;
  verifyEndorsement(verifier, consensusKey, certificate);
  assert.throws(() => verifyEndorsement(new ChainVerifier("00".repeat(32)), consensusKey, certificate), /is invalid/);
  const extended = Uint8Array.from(certificate.endorsement);
  extended[7] = 1;
  for (const change of [{ tlsKey: new Uint8Array(32) }, { endorsement: extended }])
    assert.throws(() => verifyEndorsement(verifier, consensusKey, { ...certificate, ...change }), /is invalid/);
  const unsigned = { ...certificate, endorsement: new Uint8Array() };
  assert.throws(() => verifyEndorsement(verifier, consensusKey, unsigned), /no consensus key has signed/);
});

test("an endorsement expires once both the clock and the chain have passed it", (context) => {
  const [{ consensusKey }] = validators;
  const laterTimeMs = Date.now() + yearMs;
  const laterVerifier = Object.assign(Object.create(verifier), { epochTimeMs: BigInt(laterTimeMs) });
  verifyEndorsement(laterVerifier, consensusKey, certificate);
  context.mock.method(Date, "now", () => laterTimeMs);
  verifyEndorsement(verifier, consensusKey, certificate);
  assert.throws(() => verifyEndorsement(laterVerifier, consensusKey, certificate), /expired/);
});

test("a trader whose clock is a year ahead connects", async (context) => {
  const readTimeMs = Date.now;
  context.mock.method(Date, "now", () => readTimeMs() + yearMs);
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 0));
  assert.equal((await trader.readMarkets()).markets.length, 1);
});
