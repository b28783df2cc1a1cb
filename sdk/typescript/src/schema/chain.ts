// The genesis, validator sets and result certificates of docs/protocol.md.
import { bytes32, bytes64, CodecError, hashed, i64, list, string, struct, u8, u16, u32, u64 } from "../codec.js";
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

/** The commitments to the state after a block, from protocol version 4. */
const StateRoots = struct({
  heartbeatRoot: bytes32,
  marketsHash: bytes32,
  withdrawalCount: u64,
  withdrawalRoot: bytes32,
});

const RequiredResultFields = struct({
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
});

export interface OptionalResultFields {
  readonly nextEpochHash: Uint8Array | undefined;
  readonly stateRoots?: Infer<typeof StateRoots> | undefined;
}

const nextEpochFlag = 1;
const stateRootsFlag = 2;

export const ResultHeader = hashed<Infer<typeof RequiredResultFields> & OptionalResultFields>("tuvalo/result", {
  read(reader) {
    const fields = RequiredResultFields.read(reader);
    const flags = u8.read(reader);
    if (flags > (nextEpochFlag | stateRootsFlag)) throw new CodecError(`a result header has the flags ${flags}`);
    const nextEpochHash = flags & nextEpochFlag ? bytes32.read(reader) : undefined;
    return { ...fields, nextEpochHash, stateRoots: flags & stateRootsFlag ? StateRoots.read(reader) : undefined };
  },
  write(writer, header) {
    RequiredResultFields.write(writer, header);
    u8.write(writer, (header.nextEpochHash ? nextEpochFlag : 0) | (header.stateRoots ? stateRootsFlag : 0));
    if (header.nextEpochHash) bytes32.write(writer, header.nextEpochHash);
    if (header.stateRoots) StateRoots.write(writer, header.stateRoots);
  },
});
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
