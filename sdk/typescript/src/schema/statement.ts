// Notes and the observer's replies, as docs/statement-protocol.md lists them.
import {
  bool,
  bytes16,
  bytes32,
  fixedBytes,
  hashed,
  i64,
  list,
  option,
  remainingBytes,
  struct,
  u8,
  u16,
  u32,
  u64,
  union,
} from "../codec.js";
import type { Infer } from "../codec.js";
import { MerklePath, MerkleMultiProof, ResultCertificate, ResultHeader, SignatureSet } from "./chain.js";
import { FillType, Side } from "./trading.js";

export const Note = struct({
  amount: i64,
  balance: i64,
  positionSize: i64,
  clientOrderId: u64,
  detail: union({
    fill: struct({
      market: u16,
      fillType: FillType,
      side: Side,
      price: i64,
      size: i64,
      fee: i64,
      completesOrder: option(bool),
    }),
    funding: struct({ market: u16 }),
    deposit: struct({}),
    withdrawal: struct({ withdrawalId: bytes16, destination: bytes32 }),
    writeOff: struct({}),
    transfer: struct({ fee: i64 }),
  }),
});
export type Note = Infer<typeof Note>;

const StealthOutput = hashed("tuvalo/output", struct({ tag: bytes16, address: bytes32, sealedNote: fixedBytes(112) }));

export const IndexSummary = struct({
  firstHeight: u64,
  firstEpoch: u32,
  tip: ResultCertificate,
  outputCounts: list(struct({ epoch: u32, count: u64 })),
});
export type IndexSummary = Infer<typeof IndexSummary>;

export const LookupRequest = struct({ tipHeight: u64, buckets: list(struct({ epoch: u32, bitCount: u8, bits: u64 })) });

const ProvenHeight = struct({
  header: ResultHeader,
  historyPath: MerklePath,
  outputs: list(struct({ output: StealthOutput, path: MerklePath })),
});
export const LookupReply = list(ProvenHeight);

export const ProvenPublicResult = struct({ proof: ProvenHeight, publicResult: remainingBytes });

export const CompleteBucket = struct({
  header: ResultHeader,
  firstIndex: u32,
  outputs: list(StealthOutput),
  proof: MerkleMultiProof,
});
export type CompleteBucket = Infer<typeof CompleteBucket>;

export const CompleteBuckets = struct({ buckets: list(CompleteBucket), lastSignatures: SignatureSet });
