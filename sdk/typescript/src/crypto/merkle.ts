// Checks Merkle multi-proofs. A path and a range proof are multi-proofs too.
import { equalBytes } from "@noble/curves/utils.js";

import { encode, u64 } from "../codec.js";
import { computeTaggedHash } from "./hash.js";

export interface MerkleProof {
  readonly leafCount: number;
  readonly siblings: readonly Uint8Array[];
}

interface Node {
  readonly index: number;
  readonly hash: Uint8Array;
}

/** Returns nothing if `siblings` runs out. */
function computeParents(nodes: Node[], width: number, siblings: Iterator<Uint8Array, undefined>): Node[] | undefined {
  const parents: Node[] = [];
  for (const [position, { index, hash }] of nodes.entries()) {
    const isLeft = index % 2 === 0;
    if (!isLeft && nodes[position - 1]?.index === index - 1) continue;
    let parent = hash;
    if (!isLeft || index + 1 < width) {
      const next = nodes[position + 1];
      const sibling = isLeft && next?.index === index + 1 ? next.hash : siblings.next().value;
      if (sibling === undefined) return undefined;
      parent = computeTaggedHash("tuvalo/merkle-node", isLeft ? hash : sibling, isLeft ? sibling : hash);
    }
    parents.push({ index: Math.floor(index / 2), hash: parent });
  }
  return parents;
}

/** Returns the root under which `proof` puts each of `leaves` at its index, or nothing if it is malformed or empty. */
export function computeMerkleRoot(
  indexes: readonly number[],
  leaves: readonly Uint8Array[],
  proof: MerkleProof,
): Uint8Array | undefined {
  if (indexes.length !== leaves.length) return undefined;
  if (indexes.some((index, position) => index >= (indexes[position + 1] ?? proof.leafCount))) return undefined;
  let nodes: Node[] | undefined = leaves.map((hash, position) => ({ index: indexes[position] ?? 0, hash }));
  const siblings = proof.siblings.values();
  for (let width = proof.leafCount; nodes !== undefined && width > 1; width = Math.ceil(width / 2)) {
    nodes = computeParents(nodes, width, siblings);
  }
  const top = nodes?.[0];
  if (top === undefined || siblings.next().done !== true) return undefined;
  return computeTaggedHash("tuvalo/merkle-root", encode(u64, BigInt(proof.leafCount)), top.hash);
}

export function verifyMerkleProof(root: Uint8Array, ...proven: Parameters<typeof computeMerkleRoot>): boolean {
  const computedRoot = computeMerkleRoot(...proven);
  return computedRoot !== undefined && equalBytes(computedRoot, root);
}

export function verifyMerklePath(
  root: Uint8Array,
  leaf: Uint8Array,
  path: { readonly index: bigint; readonly leafCount: bigint; readonly siblings: readonly Uint8Array[] },
): boolean {
  const proof = { leafCount: Number(path.leafCount), siblings: path.siblings };
  return Number.isSafeInteger(proof.leafCount) && verifyMerkleProof(root, [Number(path.index)], [leaf], proof);
}
