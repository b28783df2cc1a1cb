// A drop is proven although the validators take longer than the request timeout.
import assert from "node:assert/strict";
import { test } from "node:test";

import { DropProver } from "../dist/drop-prover.js";
import { TimeoutError } from "../dist/errors.js";

const timeoutMs = 60_000;

/** Returns a prover whose validator `index` answers within `delaysMs[index]`, and the timeouts of its rounds. */
function createProver(delaysMs) {
  const accountId = Uint8Array.of(1);
  const validators = delaysMs.map((_, index) => ({ index }));
  const exceedsThirds = (signers, count) => 3 * signers.size > count * validators.length;
  const verifier = { getCommittee: () => ({ epoch: 1, validators, exceedsThirds }), verifyDropStatement: () => {} };
  const timeoutsMs = [];
  const getWitness = ({ index }, connectTimeoutMs) => {
    if (index === 0) timeoutsMs.push(connectTimeoutMs);
    const requestReply = async (request, _kind, replyTimeoutMs) => {
      if (delaysMs[index] > Math.min(connectTimeoutMs, replyTimeoutMs)) throw new TimeoutError("no dropReply");
      return { statement: { ...request, updateHeights: [1n] } };
    };
    return { link: { allocateRequestId: () => 1n, requestReply, close: () => {} } };
  };
  const prover = new DropProver({ verifier, signer: { accountId } }, { getWitness }, assert.fail);
  return { proveDrop: async () => (await prover.proveLatestUpdate(9n, 5n, timeoutMs))?.updateHeight, timeoutsMs };
}

test("the timeout doubles until slow validators can answer, and returns once they are fast", async () => {
  const delaysMs = [0, 3 * timeoutMs, 3 * timeoutMs, 3 * timeoutMs];
  const { proveDrop, timeoutsMs } = createProver(delaysMs);
  assert.deepEqual([await proveDrop(), await proveDrop(), await proveDrop()], [undefined, undefined, 5n]);
  delaysMs.fill(0);
  assert.deepEqual([await proveDrop(), await proveDrop()], [5n, 5n]);
  assert.equal(timeoutsMs.at(-1), timeoutMs);
});

test("a silent minority does not lengthen the timeout", async () => {
  const { proveDrop, timeoutsMs } = createProver([0, 0, 0, Infinity]);
  assert.deepEqual([await proveDrop(), await proveDrop()], [5n, 5n]);
  assert.deepEqual(timeoutsMs, [timeoutMs, timeoutMs]);
});

test("C43: a round of an earlier epoch that never ends does not delay a drop", async () => {
  const committee = { epoch: 0, validators: [{ index: 0 }], exceedsThirds: (signers) => signers.size > 0 };
  const verifier = { getCommittee: () => ({ ...committee }), verifyDropStatement: () => {} };
  const requestReply = async (request) =>
    request.epoch === 0 ? new Promise(() => {}) : { statement: { ...request, updateHeights: [1n] } };
  const getWitness = () => ({ link: { allocateRequestId: () => 1n, requestReply } });
  const prover = new DropProver({ verifier, signer: { accountId: Uint8Array.of(1) } }, { getWitness }, assert.fail);
  void prover.proveLatestUpdate(1n, 1n, timeoutMs);
  committee.epoch = 1;
  assert.equal((await prover.proveLatestUpdate(9n, 5n, timeoutMs)).updateHeight, 5n);
});
