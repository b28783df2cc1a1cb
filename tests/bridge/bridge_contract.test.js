// The bridge contract's rules, on a real EVM node.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";

import { schnorr } from "@noble/curves/secp256k1.js";
import { bech32, bech32m } from "@scure/base";
import { encodeFunctionData, hexToBytes, pad, sha256, slice, toFunctionSelector, toHex } from "viem";

import {
  accountId,
  computeLeaf,
  disputeSeconds,
  handoverSeconds,
  makeCheckpoint,
  makeWithdrawal,
  TestBridge,
  usd,
  ValidatorSet,
} from "./bridge_testing.js";
import { startEvm } from "./evm_testing.js";

const evm = await startEvm();
after(evm.stop);

const stakes = [9, 10, 21, 50];
const set = new ValidatorSet(stakes, "first");
const thiefSet = new ValidatorSet([1], "thief");

async function deployFundedBridge(overrides, validators = set) {
  const bridge = await TestBridge.deploy(evm, validators, overrides);
  await bridge.contract.send("deposit", accountId, 100_000n * usd);
  return bridge;
}

async function submitPayableCheckpoint(bridge, withdrawals, signers = set) {
  const checkpoint = makeCheckpoint(withdrawals);
  await bridge.submitCheckpoint(signers, checkpoint);
  await evm.advanceTime(disputeSeconds);
  return checkpoint;
}

test("signatures verify exactly when BIP-340 accepts them", async () => {
  const verifier = await evm.deploy("SignatureVerifier");
  const { n: groupOrder, p: fieldSize } = schnorr.Point.CURVE();
  for (let seed = 0; seed < 20; ++seed) {
    const [secret, message] = ["secret", "message"].map((name) => sha256(toHex(`${name}/${seed}`), "bytes"));
    const signature = toHex(schnorr.sign(message, secret));
    const valid = [
      schnorr.getPublicKey(secret),
      message,
      slice(signature, 0, 32, { strict: true }),
      slice(signature, 32),
    ].map((value) => BigInt(typeof value === "string" ? value : toHex(value)));
    const verify = (words) => verifier.read("isValid", ...words.slice(0, 3).map((word) => pad(toHex(word))), words[3]);
    assert.equal(await verify(valid), true);
    for (const [index, word] of valid.entries()) {
      for (const wrongWord of [word ^ 1n, 0n, groupOrder - word, groupOrder, fieldSize]) {
        assert.equal(await verify(valid.with(index, wrongWord)), false);
      }
    }
  }
});

test("a leaf is the hash that the chain publishes for a withdrawal", () => {
  const sample = readFileSync(new URL("../samples/withdrawal-proof", import.meta.url));
  const authorization = sample.subarray(sample.indexOf("\n") + 1);
  const leaf = computeLeaf({
    id: toHex(authorization.subarray(0, 16)),
    amount: authorization.readBigUInt64LE(16),
    recipient: toHex(authorization.subarray(24, 56)),
  });
  assert.ok(sample.includes(hexToBytes(leaf)));
});

test("deposits get consecutive ids, and name their target", async () => {
  const bridge = await TestBridge.deploy(evm, set);
  const account = toHex(bech32m.decodeToBytes(accountId).bytes);
  const receipts = [
    await bridge.contract.send("deposit", accountId, usd),
    await bridge.contract.send("depositToOperator", accountId, 2n * usd),
    await bridge.contract.send("depositToInsuranceFund", 3n * usd),
  ];
  assert.deepEqual(
    receipts.map(({ events }) => events[0].args),
    [
      { id: 7n, target: 0, account, amount: usd },
      { id: 8n, target: 1, account, amount: 2n * usd },
      { id: 9n, target: 2, account: pad("0x", { size: 16 }), amount: 3n * usd },
    ],
  );
  assert.equal(await bridge.getBalance(), 6n * usd);
});

test("any account id is read as its bytes", async () => {
  const { contract } = await TestBridge.deploy(evm, set);
  for (let seed = 0; seed < 20; ++seed) {
    const account = slice(sha256(toHex(seed)), 16);
    const { events } = await contract.send("deposit", bech32m.encodeFromBytes("tuvalo", hexToBytes(account)), usd);
    assert.equal(events[0].args.account, account);
  }
});

test("a deposit that the chain could not credit to its owner is refused", async () => {
  const { contract, token } = await TestBridge.deploy(evm, set);
  for (let index = "tuvalo1".length; index < accountId.length; ++index) {
    const mistyped = [...accountId].with(index, accountId[index] === "q" ? "p" : "q").join("");
    await assert.rejects(contract.send("deposit", mistyped, usd), /WrongAccountIdChecksum/);
  }
  const { words } = bech32m.decode(accountId);
  await assert.rejects(contract.send("deposit", bech32.encode("tuvalo", words), usd), /WrongAccountIdChecksum/);
  const nonzeroPadding = bech32m.encode("tuvalo", words.with(-1, words.at(-1) | 1));
  for (const text of [
    "",
    `${accountId} `,
    accountId.replace("v7", "vb"),
    bech32m.encode("tuvala", words),
    nonzeroPadding,
  ]) {
    await assert.rejects(contract.send("deposit", text, usd), /MalformedAccountId/);
  }
  for (const amount of [usd - 1n, 2n ** 52n + 1n]) {
    await assert.rejects(contract.send("deposit", accountId, amount), /DepositOutOfRange/);
  }
  await token.send("setFee", 1n);
  await assert.rejects(contract.send("deposit", accountId, usd), /InexactTransfer/);
});

test("a withdrawal is paid after the dispute period, and once under all checkpoints", async () => {
  const bridge = await deployFundedBridge();
  const withdrawals = [0, 1, 2, 3, 4, 5, 6].map((number) => makeWithdrawal(number, BigInt(number + 1) * usd));
  const first = makeCheckpoint(withdrawals.slice(0, 3));
  await assert.rejects(bridge.pay(first), /UnknownCheckpoint/);
  await bridge.submitCheckpoint(set, first);
  await evm.advanceTime(disputeSeconds - 2);
  await assert.rejects(bridge.pay(first), /DisputePeriodOpen/);
  await assert.rejects(bridge.submitCheckpoint(set, first), /DuplicateCheckpoint/);
  await evm.advanceTime(1);
  await bridge.pay(first, [...first.withdrawals, ...first.withdrawals]);
  await bridge.pay(await submitPayableCheckpoint(bridge, withdrawals));
  for (const { recipient, amount } of withdrawals) assert.equal(await bridge.getBalance(recipient), amount);
});

test("a changed withdrawal or path is refused", async () => {
  const bridge = await deployFundedBridge();
  const checkpoint = await submitPayableCheckpoint(
    bridge,
    [0, 1, 2].map((number) => makeWithdrawal(number, usd)),
  );
  const [valid, other] = checkpoint.withdrawals;
  const changes = [
    { id: other.id },
    { amount: 2n * usd },
    { recipient: other.recipient },
    { leafIndex: 1n },
    { leafIndex: 4n },
    { siblings: valid.siblings.slice(1) },
    { siblings: [...valid.siblings, checkpoint.root] },
  ];
  for (const change of changes) await assert.rejects(bridge.pay(checkpoint, [{ ...valid, ...change }]), /InvalidProof/);
  await assert.rejects(bridge.pay({ ...checkpoint, count: 4n }, [valid]), /InvalidProof/);
  const zeroRoot = { count: 0n, root: pad("0x") };
  await bridge.submitCheckpoint(set, zeroRoot);
  await evm.advanceTime(disputeSeconds);
  await assert.rejects(bridge.pay(zeroRoot, [valid]), /InvalidProof/);
});

test("a checkpoint needs over two thirds of stake, signed for this very contract", async () => {
  const bridge = await deployFundedBridge();
  const checkpoint = makeCheckpoint([makeWithdrawal(0, usd)]);
  const submit = (options) => bridge.submitCheckpoint(set, checkpoint, options);
  await assert.rejects(submit({ signerIndexes: [1, 3] }), /InsufficientStake/);
  await assert.rejects(submit({ signerIndexes: [3, 3] }), /UnorderedSigner/);
  await assert.rejects(submit({ keyKind: "operator" }), /InvalidSignature/);
  await assert.rejects(bridge.submitCheckpoint(thiefSet, checkpoint), /UnknownValidatorSet/);
  const headers = [
    { tuvaloChainId: pad("0x01") },
    { evmChainId: 1n },
    { address: evm.account },
    { generation: 1n },
    { kind: "handover" },
  ];
  for (const header of headers) await assert.rejects(submit({ header }), /InvalidSignature/);
  await submit({ signerIndexes: [0, 1, 3] });
});

test("after a handover the old set signs nothing, and governs until the activation", async () => {
  const bridge = await deployFundedBridge();
  const nextSet = new ValidatorSet([5, 5], "second");
  await assert.rejects(bridge.submitHandover(set, 1, nextSet), /StaleEpoch/);
  await assert.rejects(bridge.submitHandover(set, 5, new ValidatorSet([0], "empty")), /InvalidValidatorSet/);
  await bridge.submitHandover(set, 5, nextSet);
  const withdrawal = makeWithdrawal(0, usd);
  await assert.rejects(bridge.submitCheckpoint(set, makeCheckpoint([withdrawal])), /UnknownValidatorSet/);
  await assert.rejects(bridge.submitHandover(set, 6, thiefSet), /UnknownValidatorSet/);
  await bridge.pay(await submitPayableCheckpoint(bridge, [withdrawal], nextSet));
  assert.equal(await bridge.getBalance(withdrawal.recipient), usd);

  await assert.rejects(bridge.recover(nextSet, 5, nextSet), /UnknownValidatorSet/);
  await assert.rejects(bridge.contract.send("activateSet", 5), /HandoverPending/);
  await evm.advanceTime(handoverSeconds);
  await assert.rejects(bridge.contract.send("activateSet", 4), /UnknownHandover/);
  await bridge.contract.send("activateSet", 5);
  await assert.rejects(bridge.lock(set), /UnknownValidatorSet/);
  await assert.rejects(bridge.recover(set, 6, set), /UnknownValidatorSet/);
  await bridge.recover(nextSet, 5, nextSet);
});

test("what stolen consensus keys have signed is locked and cancelled", async () => {
  const bridge = await deployFundedBridge();
  const [honest, forged] = [makeWithdrawal(0, usd), makeWithdrawal(1, 900n * usd)];
  const theft = makeCheckpoint([honest, forged]);
  await bridge.submitCheckpoint(set, theft);
  await bridge.submitHandover(set, 2 ** 32 - 1, thiefSet);
  await assert.rejects(bridge.lock(set, { signerIndexes: [] }), /InsufficientStake/);
  await bridge.lock(set, { signerIndexes: [0], keyKind: "operator" });

  await evm.advanceTime(handoverSeconds);
  await assert.rejects(bridge.pay(theft), /BridgeLocked/);
  await assert.rejects(bridge.contract.send("activateSet", 2 ** 32 - 1), /BridgeLocked/);
  await assert.rejects(bridge.contract.send("deposit", accountId, usd), /BridgeLocked/);
  await assert.rejects(bridge.submitHandover(thiefSet, 2, thiefSet), /BridgeLocked/);
  await assert.rejects(bridge.submitCheckpoint(thiefSet, makeCheckpoint([forged])), /BridgeLocked/);
  await assert.rejects(bridge.recover(thiefSet, 2, thiefSet), /UnknownValidatorSet/);
  await assert.rejects(bridge.recover(set, 2, thiefSet, { keyKind: "consensus" }), /InvalidSignature/);
  const rotatedSet = new ValidatorSet(stakes, "rotated", "first");
  await assert.rejects(bridge.recover(set, 2, rotatedSet, { signerIndexes: [1, 3] }), /InsufficientStake/);
  await bridge.recover(set, 2, rotatedSet);

  await assert.rejects(bridge.pay(theft), /UnknownCheckpoint/);
  await assert.rejects(bridge.contract.send("activateSet", 2 ** 32 - 1), /UnknownHandover/);
  await assert.rejects(bridge.submitCheckpoint(set, theft), /UnknownValidatorSet/);
  const replay = { header: { generation: 0n } };
  await assert.rejects(bridge.lock(rotatedSet, { ...replay, keyKind: "operator" }), /InvalidSignature/);
  await assert.rejects(bridge.recover(rotatedSet, 2, rotatedSet, replay), /InvalidSignature/);
  await bridge.pay(await submitPayableCheckpoint(bridge, [honest], rotatedSet));
  assert.equal(await bridge.getBalance(), 99_999n * usd);
});

test("a lock needs its share of stake", async () => {
  const bridge = await deployFundedBridge({ lockStakeBps: 1_001 });
  await assert.rejects(bridge.lock(set, { signerIndexes: [0] }), /InsufficientStake/);
  await bridge.lock(set, { signerIndexes: [1] });
  assert.equal(await bridge.contract.read("isLocked"), true);
});

test("a hold delays payments and activations by one dispute period, and nothing else", async () => {
  const bridge = await deployFundedBridge({ lockStakeBps: 1_001 });
  const checkpoint = await submitPayableCheckpoint(bridge, [makeWithdrawal(0, usd)]);
  const nextSet = new ValidatorSet(stakes, "second");
  await bridge.submitHandover(set, 2, nextSet);
  await evm.advanceTime(handoverSeconds);
  await assert.rejects(bridge.hold(set, { signerIndexes: [0] }), /InsufficientStake/);
  await assert.rejects(bridge.hold(thiefSet), /UnknownValidatorSet/);
  await bridge.hold(set, { signerIndexes: [1] });
  await assert.rejects(bridge.hold(set, { holdCount: 0 }), /InvalidSignature/);

  await evm.advanceTime(disputeSeconds - 60);
  await assert.rejects(bridge.pay(checkpoint), /BridgeHeld/);
  await assert.rejects(bridge.contract.send("activateSet", 2), /BridgeHeld/);
  await bridge.contract.send("deposit", accountId, usd);
  await bridge.submitCheckpoint(nextSet, makeCheckpoint([makeWithdrawal(1, usd)]));
  await evm.advanceTime(60);
  await bridge.pay(checkpoint);
  await bridge.contract.send("activateSet", 2);
  assert.equal(await bridge.getBalance(checkpoint.withdrawals[0].recipient), usd);
});

test("a recovery ends a hold", async () => {
  const bridge = await deployFundedBridge();
  await bridge.hold(set);
  await bridge.recover(set, 2, set);
  assert.equal(await bridge.contract.read("holdEndTime"), 0n);
});

test("a forged handover does not stop the replaced signing set from locking", async () => {
  const bridge = await deployFundedBridge();
  const nextSet = new ValidatorSet(stakes, "second");
  await bridge.submitHandover(set, 2, nextSet);
  await bridge.submitCheckpoint(nextSet, makeCheckpoint([makeWithdrawal(0, usd)]));
  await bridge.submitHandover(nextSet, 3, thiefSet);
  await bridge.lock(nextSet, { signerIndexes: [0] });
  assert.equal(await bridge.contract.read("isLocked"), true);
});

test("a set cannot lock or govern after a later set's activation, or after a recovery", async () => {
  const bridge = await deployFundedBridge();
  const [secondSet, thirdSet] = ["second", "third"].map((name) => new ValidatorSet(stakes, name));
  await bridge.submitHandover(set, 2, secondSet);
  await bridge.submitHandover(secondSet, 3, thirdSet);
  await bridge.submitHandover(thirdSet, 4, thiefSet);
  await evm.advanceTime(handoverSeconds);
  await bridge.contract.send("activateSet", 3);
  await assert.rejects(bridge.contract.send("activateSet", 2), /StaleEpoch/);
  await assert.rejects(bridge.lock(secondSet), /UnknownValidatorSet/);
  await bridge.recover(thirdSet, 3, thirdSet);
  await assert.rejects(bridge.lock(thiefSet), /UnknownValidatorSet/);
});

test("a recovery that was signed and withheld expires", async () => {
  const bridge = await deployFundedBridge();
  const expiryTime = (await evm.getTime()) + 3_600n;
  const rotatedSet = new ValidatorSet(stakes, "rotated", "first");
  await bridge.submitHandover(set, 2, rotatedSet);
  await evm.advanceTime(handoverSeconds);
  await bridge.contract.send("activateSet", 2);
  await assert.rejects(bridge.recover(rotatedSet, 1, set, { expiryTime }), /RecoveryExpired/);
  const signedTerms = [bridge.configuration.hourlyLimit, bridge.configuration.dailyLimit, expiryTime];
  await assert.rejects(bridge.recover(rotatedSet, 1, set, { signedTerms }), /InvalidSignature/);
  assert.equal(await bridge.contract.read("signingSetHash"), rotatedSet.hash);
});

test("a recovery sets the limits, and carries over no more usage than they allow", async () => {
  const bridge = await deployFundedBridge({ hourlyLimit: 90_000n * usd, dailyLimit: 90_000n * usd });
  const getAvailableUsd = async () => (await bridge.contract.read("getAvailableAmount")) / usd;
  await bridge.pay(await submitPayableCheckpoint(bridge, [makeWithdrawal(0, 90_000n * usd)]));
  await bridge.recover(set, 1, set, { hourlyLimit: 100n * usd, dailyLimit: 2_400n * usd });
  assert.equal(await getAvailableUsd(), 0n);
  await evm.advanceTime(1_800);
  assert.equal(await getAvailableUsd(), 50n);
  await bridge.recover(set, 1, set, { hourlyLimit: 200n * usd, dailyLimit: 4_800n * usd });
  assert.equal(await getAvailableUsd(), 150n);
});

test("an unsafe configuration is refused", async () => {
  const { address } = await evm.deploy("EighteenDecimalToken");
  const changes = [
    { token: address },
    { disputeSeconds: 0 },
    { handoverSeconds: disputeSeconds },
    { lockStakeBps: 0 },
    { lockStakeBps: 3_334 },
    { hourlyLimit: 0n },
    { dailyLimit: 1n },
  ];
  const selector = toFunctionSelector("InvalidConfiguration(string)");
  for (const change of changes) await assert.rejects(TestBridge.deploy(evm, set, change), new RegExp(selector));
});

test("a token that returns false from a successful transfer pays a withdrawal once", async () => {
  const bridge = await deployFundedBridge();
  const withdrawal = makeWithdrawal(0, 900n * usd);
  const checkpoint = await submitPayableCheckpoint(bridge, [withdrawal]);
  await bridge.token.send("setTransferResult", false);
  await bridge.pay(checkpoint, Array(50).fill(checkpoint.withdrawals[0]));
  assert.equal(await bridge.getBalance(withdrawal.recipient), withdrawal.amount);
});

test("a withdrawal to the contract itself is not recorded as paid, and uses no limit", async () => {
  const bridge = await deployFundedBridge();
  const withdrawal = makeWithdrawal(0, 900n * usd, bridge.contract.address);
  await bridge.pay(await submitPayableCheckpoint(bridge, [withdrawal]));
  assert.equal(await bridge.contract.read("paidAmounts", computeLeaf(withdrawal)), 0n);
  assert.equal(await bridge.contract.read("getAvailableAmount"), bridge.configuration.hourlyLimit);
});

test("a token's callback can neither repeat a payment nor nest a deposit", async () => {
  const bridge = await deployFundedBridge();
  const setCallback = (functionName, ...args) =>
    bridge.token.send("setCallbackData", encodeFunctionData({ abi: bridge.contract.abi, functionName, args }));
  const withdrawal = makeWithdrawal(0, usd);
  const checkpoint = await submitPayableCheckpoint(bridge, [withdrawal]);
  await setCallback("payWithdrawals", checkpoint.count, checkpoint.root, checkpoint.withdrawals);
  await bridge.pay(checkpoint);
  assert.equal(await bridge.getBalance(withdrawal.recipient), 0n);
  await setCallback("deposit", accountId, usd);
  await assert.rejects(bridge.contract.send("deposit", accountId, usd), /ReentrancyGuardReentrantCall/);
});

test("a withdrawal above the limits is paid in parts", async () => {
  const bridge = await deployFundedBridge({ hourlyLimit: 3_600n * usd, dailyLimit: 4_320n * usd });
  const withdrawal = makeWithdrawal(0, 6_000n * usd);
  const checkpoint = await submitPayableCheckpoint(bridge, [withdrawal]);
  const payAfter = async (seconds) => {
    await evm.advanceTime(seconds - 1);
    await bridge.pay(checkpoint);
    return (await bridge.getBalance(withdrawal.recipient)) / usd;
  };
  assert.equal(await payAfter(2), 3_600n);
  assert.equal(await payAfter(100), 3_700n);
  assert.equal(await payAfter(3_500), 4_500n);
  assert.equal(await payAfter(86_400), 6_000n);
  assert.equal(await payAfter(86_400), 6_000n);
});

test("a blocked recipient delays no other, and is paid later", async () => {
  const bridge = await deployFundedBridge();
  const [blocked, other] = [makeWithdrawal(0, usd), makeWithdrawal(1, usd)];
  const checkpoint = await submitPayableCheckpoint(bridge, [blocked, other]);
  await bridge.token.send("setBlocked", blocked.recipient, true);
  const { events } = await bridge.pay(checkpoint);
  assert.deepEqual(
    events.map(({ eventName }) => eventName),
    ["TransferFailed", "WithdrawalPaid"],
  );
  await bridge.token.send("setBlocked", blocked.recipient, false);
  await bridge.pay(checkpoint);
  for (const { recipient } of [blocked, other]) assert.equal(await bridge.getBalance(recipient), usd);
});

test("the relay fee is the last part of a withdrawal, and a smaller withdrawal pays none", async () => {
  const bridge = await deployFundedBridge({ relayFee: 2n * usd });
  const withdrawals = [2n, 10n, 7n, 989n].map((amount, number) => makeWithdrawal(number, amount * usd));
  await bridge.token.send("setBlocked", withdrawals[2].recipient, true);
  const checkpoint = await submitPayableCheckpoint(bridge, withdrawals);
  const previousBalance = await bridge.getBalance(evm.account);
  const readBalances = async () => [
    ...(await Promise.all(withdrawals.map(({ recipient }) => bridge.getBalance(recipient)))),
    (await bridge.getBalance(evm.account)) - previousBalance,
    (await bridge.contract.read("getSummary")).totalPaid,
  ];
  const toUnits = (...amounts) => amounts.map((amount) => amount * usd);

  await bridge.pay(checkpoint); // The hourly limit leaves half of the last fee unpaid.
  assert.deepEqual(await readBalances(), toUnits(2n, 8n, 0n, 987n, 3n, 1_000n));
  await evm.advanceTime(3_600);
  await bridge.pay(checkpoint, [...checkpoint.withdrawals, ...checkpoint.withdrawals]);
  assert.deepEqual(await readBalances(), toUnits(2n, 8n, 0n, 987n, 4n, 1_001n));
});

test("an outage of the EVM chain uses up neither a dispute period nor a hold", async () => {
  const disputeBlocks = 6;
  const bridge = await deployFundedBridge({ disputeBlocks });
  const checkpoint = makeCheckpoint([makeWithdrawal(0, 10n * usd)]);
  const assertRefusedUntilLastBlock = async (error) => {
    await evm.advanceTime(10 * disputeSeconds);
    for (let count = 2; count < disputeBlocks; ++count) {
      await assert.rejects(bridge.pay(checkpoint), error);
      await evm.advanceTime(1);
    }
  };
  await bridge.submitCheckpoint(set, checkpoint);
  await assertRefusedUntilLastBlock(/DisputePeriodOpen/);
  await bridge.hold(set);
  await assertRefusedUntilLastBlock(/BridgeHeld/);
  await bridge.pay(checkpoint);
  assert.equal(await bridge.getBalance(checkpoint.withdrawals[0].recipient), 10n * usd);
});

test("a successor opens once its predecessor is locked, and then pays only what that has not", async () => {
  const predecessor = await deployFundedBridge({ hourlyLimit: 15n * usd });
  const checkpoint = await submitPayableCheckpoint(
    predecessor,
    [0, 1].map((number) => makeWithdrawal(number, 10n * usd)),
  );
  await predecessor.pay(checkpoint);
  const overrides = { predecessor: predecessor.contract.address };
  await assert.rejects(TestBridge.deploy(evm, set, overrides));
  const successor = await TestBridge.deploy(evm, set, { ...overrides, token: predecessor.token.address });
  await predecessor.token.send("mint", successor.contract.address, 100n * usd);
  await assert.rejects(successor.submitCheckpoint(set, checkpoint), /BridgeLocked/);
  await assert.rejects(successor.recover(set, 1, set), /PredecessorUnlocked/);
  await predecessor.lock(set);
  await successor.recover(set, 1, set);
  // The predecessor's keys can stop neither a recovery nor a payment (B54).
  await predecessor.recover(set, 1, set);
  await successor.recover(set, 1, set);
  await submitPayableCheckpoint(successor, checkpoint.withdrawals);
  await successor.pay(checkpoint);
  for (const { recipient } of checkpoint.withdrawals) assert.equal(await predecessor.getBalance(recipient), 10n * usd);
});

test("a withdrawal to the contract itself is settled", { todo: "B28: it stays payable for good" }, async () => {
  const bridge = await deployFundedBridge();
  const withdrawal = makeWithdrawal(0, 10n * usd, bridge.contract.address);
  await bridge.pay(await submitPayableCheckpoint(bridge, [withdrawal]));
  assert.equal(await bridge.contract.read("paidAmounts", computeLeaf(withdrawal)), withdrawal.amount);
});

test("a lock signature expires", { todo: "B41: it counts until the next recovery" }, async () => {
  const bridge = await deployFundedBridge();
  const signed = await bridge.sign(set, "lock", "0x", {});
  await evm.advanceTime(100 * handoverSeconds);
  await assert.rejects(bridge.contract.send("lock", ...signed));
});

test("a departed set cannot keep a lock", { todo: "B41: only the governing set can recover" }, async () => {
  const bridge = await deployFundedBridge();
  const nextSet = new ValidatorSet(stakes, "next");
  await bridge.submitHandover(set, 2, nextSet);
  await bridge.lock(set, { signerIndexes: [3] });
  await evm.advanceTime(100 * handoverSeconds);
  await bridge.recover(nextSet, 2, nextSet);
});

test("with 21 validators and 16 million earlier withdrawals, each of 100 costs under 100,000 gas", async (context) => {
  const largeSet = new ValidatorSet(Array(21).fill(1), "large");
  const bridge = await deployFundedBridge({}, largeSet);
  const checkpoint = makeCheckpoint(
    Array.from({ length: 128 }, (_, number) => makeWithdrawal(number, usd)),
    24,
  );
  const submission = await bridge.submitCheckpoint(largeSet, checkpoint, { signerIndexes: [...Array(15).keys()] });
  await evm.advanceTime(disputeSeconds);
  const payment = await bridge.pay(checkpoint, checkpoint.withdrawals.slice(0, 100));
  const deposit = await bridge.contract.send("deposit", accountId, usd);
  context.diagnostic(`gas: checkpoint ${submission.gasUsed}, payment ${payment.gasUsed}, deposit ${deposit.gasUsed}`);
  assert.equal(payment.events.length, 100);
  assert.ok(submission.gasUsed + payment.gasUsed < 100n * 100_000n);
});
