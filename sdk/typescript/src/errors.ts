/** A validator or an observer sent something false. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** The message names an epoch whose proof has not come, so it is neither valid nor forged. */
export class UnknownEpochError extends VerificationError {
  override name = "UnknownEpochError";
}

export class TimeoutError extends Error {
  override name = "TimeoutError";
}

export function toError(error: unknown): Error {
  return error instanceof Error ? error : new Error(String(error));
}
