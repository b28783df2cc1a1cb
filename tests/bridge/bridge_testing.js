// A deployed bridge, with the validators and the withdrawal tree of a chain. It follows docs/bridge.md.
import { schnorr } from "@noble/curves/secp256k1.js";
import {
  concat,
  encodeAbiParameters,
  hexToBytes,
  pad,
  parseAbiParameters,
  sha256,
  slice,
  toHex,
  zeroAddress,
} from "viem";

import { computeTaggedHash } from "../../sdk/typescript/dist/crypto/hash.js";

export const usd = 1_000_000n;
export const accountId = "tuvalo1vvn2djx4rqk8m59qyawts2sfnv7re7h4";
export const disputeSeconds = 900;
export const handoverSeconds = 86_400;
const statementKinds = ["checkpoint", "handover", "lock", "recovery", "hold"];

const encodeWords = (types, ...values) => encodeAbiParameters(parseAbiParameters(types), values);
const hashTagged = (tag, ...parts) => toHex(computeTaggedHash(tag, hexToBytes(concat(parts))));
const encodeU64 = (value) => toHex(hexToBytes(toHex(value, { size: 8 })).reverse());

export class ValidatorSet {
  /** Sets with equal `consensusName` share their consensus keys, and likewise `operatorName`. */
  constructor(stakes, consensusName, operatorName = consensusName) {
    const makeSecrets = (name) => stakes.map((_, index) => sha256(toHex(`${name}/${index}`), "bytes"));
    this.secrets = {
      consensus: makeSecrets(`consensus/${consensusName}`),
      operator: makeSecrets(`operator/${operatorName}`),
    };
    this.members = stakes.map((stake, index) => ({
      consensusKey: toHex(schnorr.getPublicKey(this.secrets.consensus[index])),
      operatorKey: toHex(schnorr.getPublicKey(this.secrets.operator[index])),
      stake: BigInt(stake),
    }));
  }

  get hash() {
    return sha256(encodeWords("(bytes32 consensusKey, bytes32 operatorKey, uint64 stake)[]", this.members));
  }

  sign(message, keyKind, signerIndexes = [...this.members.keys()]) {
    return signerIndexes.map((signerIndex) => {
      const signature = toHex(schnorr.sign(hexToBytes(message), this.secrets[keyKind][signerIndex]));
      return { signerIndex, nonce: slice(signature, 0, 32), scalar: BigInt(slice(signature, 32)) };
    });
  }
}

export function makeWithdrawal(number, amount, recipient = slice(sha256(toHex(`recipient/${number}`)), 12)) {
  return { id: slice(sha256(toHex(`withdrawal/${number}`)), 16), amount, recipient };
}

export function computeLeaf({ id, amount, recipient }) {
  return hashTagged("tuvalo/withdrawal", id, encodeU64(amount), pad(recipient));
}

/** `depth` adds subtrees of other leaves on the right, up to 2^`depth` leaves. It requires a power of two of `withdrawals`. */
export function makeCheckpoint(withdrawals, depth = 0) {
  const proven = withdrawals.map((withdrawal, index) => ({ ...withdrawal, leafIndex: BigInt(index), siblings: [] }));
  let nodes = withdrawals.map(computeLeaf);
  for (let level = 0; nodes.length > 1 || level < depth; ++level) {
    if (nodes.length === 1) nodes.push(sha256(toHex(level)));
    for (const [index, { siblings }] of proven.entries()) {
      if (((index >> level) ^ 1) < nodes.length) siblings.push(nodes[(index >> level) ^ 1]);
    }
    nodes = nodes.flatMap((node, index, all) => {
      if (index % 2 === 1) return [];
      return index + 1 < all.length ? hashTagged("tuvalo/merkle-node", node, all[index + 1]) : node;
    });
  }
  const count = BigInt(Math.max(withdrawals.length, 2 ** depth));
  return { count, root: hashTagged("tuvalo/merkle-root", encodeU64(count), nodes[0]), withdrawals: proven };
}

export class TestBridge {
  static async deploy(evm, set, overrides = {}) {
    const token = await evm.deploy("TestToken");
    const configuration = {
      token: token.address,
      tuvaloChainId: sha256(toHex("chain")),
      firstDepositId: 7n,
      disputeSeconds,
      handoverSeconds,
      lockStakeBps: 1_000,
      hourlyLimit: 1_000n * usd,
      dailyLimit: 5_000n * usd,
      relayFee: 0n,
      disputeBlocks: 1,
      predecessor: zeroAddress,
      ...overrides,
    };
    const contract = await evm.deploy("TuvaloBridge", configuration, 1, set.members);
    await token.send("mint", evm.account, 2n ** 60n);
    await token.send("approve", contract.address, 2n ** 60n);
    return Object.assign(new TestBridge(), { evm, token, contract, configuration });
  }

  /** `options` may replace the signers, their kind of key, and any field of the statement's header. */
  async sign(set, kind, body, options) {
    const header = {
      tuvaloChainId: this.configuration.tuvaloChainId,
      evmChainId: this.evm.chainId,
      address: this.contract.address,
      generation: await this.contract.read("generation"),
      kind,
      ...options.header,
    };
    const words = Object.values({ ...header, kind: statementKinds.indexOf(header.kind) });
    const message = hashTagged(
      "tuvalo/bridge-statement",
      encodeWords("bytes32, uint256, address, uint64, uint8", ...words),
      body,
    );
    return [set.members, set.sign(message, options.keyKind ?? "consensus", options.signerIndexes)];
  }

  async submitCheckpoint(set, { count, root }, options = {}) {
    const signed = await this.sign(set, "checkpoint", encodeWords("uint64, bytes32", count, root), options);
    return this.contract.send("submitCheckpoint", count, root, ...signed);
  }

  async submitHandover(set, epoch, nextSet, options = {}) {
    const signed = await this.sign(set, "handover", encodeWords("uint32, bytes32", epoch, nextSet.hash), options);
    return this.contract.send("submitHandover", epoch, nextSet.members, ...signed);
  }

  async lock(set, options = {}) {
    return this.contract.send("lock", ...(await this.sign(set, "lock", "0x", options)));
  }

  async hold(set, options = {}) {
    const body = encodeWords("uint32", options.holdCount ?? (await this.contract.read("holdCount")));
    return this.contract.send("hold", ...(await this.sign(set, "hold", body, options)));
  }

  async recover(set, epoch, nextSet, options = {}) {
    const { hourlyLimit, dailyLimit } = { ...this.configuration, ...options };
    const terms = [hourlyLimit, dailyLimit, options.expiryTime ?? (await this.evm.getTime()) + 3_600n];
    const body = encodeWords(
      "uint32, bytes32, uint64, uint64, uint64",
      epoch,
      nextSet.hash,
      ...(options.signedTerms ?? terms),
    );
    const signed = await this.sign(set, "recovery", body, { keyKind: "operator", ...options });
    return this.contract.send("recover", epoch, nextSet.members, ...terms, ...signed);
  }

  pay(checkpoint, withdrawals = checkpoint.withdrawals) {
    return this.contract.send("payWithdrawals", checkpoint.count, checkpoint.root, withdrawals);
  }

  getBalance(address = this.contract.address) {
    return this.token.read("balanceOf", address);
  }
}
