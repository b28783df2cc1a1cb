// The genesis, validator sets and result certificates of docs/protocol.md.
import {
  bytes32,
  bytes64,
  CodecError,
  hashed,
  i64,
  list,
  option,
  string,
  struct,
  u8,
  u16,
  u32,
  u64,
} from "../codec.js";
import type { Codec, Infer } from "../codec.js";
import { MarketParameters } from "./trading.js";

const validatorIdentity = {
  consensusKey: bytes32,
  /** Zero from protocol version 4. It authenticates nothing. */
  legacyTlsKey: bytes32,
  addresses: struct({ peer: string, sync: string, client: string, http: string }),
};

const ChainParameters = struct({
  epochBlocks: u64,
  minBond: u64,
  evidenceWindowBlocks: u64,
  unbondingBlocks: u64,
  governanceDelayBlocks: u64,
  jailAfterBlocks: u64,
  slashBps: u32,
  feePayoutUnit: i64,
  oracleReportMaxAgeMs: u32,
  maxUnfundedAccountCount: u32,
});

const GenesisFields = struct({
  name: string,
  flags: u8,
  proofIterationCount: u32,
  blockIntervalMs: u32,
  snapshotBlocks: u64,
  parameters: ChainParameters,
  insuranceFund: i64,
  markets: list(MarketParameters),
  validators: list(struct({ name: string, ...validatorIdentity, operatorKey: bytes32, stake: u64 })),
});

const proofProfiles = ["none", "standard", "groth16"] as const;

export interface GenesisFlags {
  /** The low two bits of `flags`. */
  readonly proofProfile: (typeof proofProfiles)[number];
  /** 2 plus the other bits of `flags`. */
  readonly protocolVersion: number;
}

export const Genesis = hashed<Infer<typeof GenesisFields> & GenesisFlags>("tuvalo/genesis", {
  read(reader) {
    const fields = GenesisFields.read(reader);
    const proofProfile = proofProfiles[fields.flags & 3];
    if (proofProfile === undefined) throw new CodecError(`the flags ${fields.flags} name no proof profile`);
    return { ...fields, proofProfile, protocolVersion: 2 + (fields.flags >> 2) };
  },
  write: (writer, genesis) => GenesisFields.write(writer, genesis),
});
export type Genesis = Infer<typeof Genesis>;

export const ValidatorInfo = struct({ index: u16, name: string, stake: u64, ...validatorIdentity });
export type ValidatorInfo = Infer<typeof ValidatorInfo>;

export const EpochPublicKeys = struct({ envelopeKey: bytes32, stealthKey: bytes32 });
export type EpochPublicKeys = Infer<typeof EpochPublicKeys>;

export const ResultHeader = hashed(
  "tuvalo/result",
  struct({
    epoch: u32,
    height: u64,
    blockHash: bytes32,
    timeMs: u64,
    previousRoot: bytes32,
    historyRoot: bytes32,
    orderCount: u32,
    verdictHash: bytes32,
    updateRoot: bytes32,
    outputCount: u32,
    outputRoot: bytes32,
    publicHash: bytes32,
    nextEpochHash: option(bytes32),
  }),
);
export type ResultHeader = Infer<typeof ResultHeader>;

export const ResultStatement = struct({ epoch: u32, height: u64, blockHash: bytes32, resultRoot: bytes32 });
export const SignatureSet = list(struct({ signer: u16, signature: bytes64 }));

export const ResultCertificate = struct({ header: ResultHeader, signatures: SignatureSet });
export type ResultCertificate = Infer<typeof ResultCertificate>;

/** The first byte is the epoch's protocol version, or 0 if it has no keys. */
const VersionedKeys: Codec<(EpochPublicKeys & { readonly version: number }) | undefined> = {
  read(reader) {
    const version = u8.read(reader);
    return version === 0 ? undefined : { version, ...EpochPublicKeys.read(reader) };
  },
  write(writer, keys) {
    u8.write(writer, keys?.version ?? 0);
    if (keys !== undefined) EpochPublicKeys.write(writer, keys);
  },
};

export const EpochProof = struct({
  certificate: ResultCertificate,
  info: hashed("tuvalo/epoch", struct({ epoch: u32, validators: list(ValidatorInfo), keys: VersionedKeys })),
});
export type EpochProof = Infer<typeof EpochProof>;

export const MerkleMultiProof = struct({ leafCount: u32, siblings: list(bytes32) });
export const MerklePath = struct({ index: u64, leafCount: u64, siblings: list(bytes32) });
