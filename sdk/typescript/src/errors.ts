/** A validator or an observer sent something false. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** The message names an epoch whose proof has not come, so it is neither valid nor forged. */
export class UnknownEpochError extends VerificationError {
  override name = "UnknownEpochError";
}

/** The chain has moved to a protocol version that this SDK lacks. */
export class UnsupportedVersionError extends Error {
  override name = "UnsupportedVersionError";
}

/** A validator has refused the connection while it catches up. The message has its height and that height's age. */
export class CatchingUpError extends Error {
  override name = "CatchingUpError";
}

export class TimeoutError extends Error {
  override name = "TimeoutError";
}

export function toError(error: unknown): Error {
  return error instanceof Error ? error : new Error(String(error));
}
