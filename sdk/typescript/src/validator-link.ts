// One connection to one validator: the handshake, the login, epoch proofs, and replies matched to their requests.
// Any failure, including an exception from `onMessage`, closes the link with that cause.
import type { ChainVerifier } from "./chain-verifier.js";
import { decode, encode } from "./codec.js";
import type { Signer } from "./crypto/keys.js";
import { verifyEndorsement } from "./endorsement.js";
import type { TlsCertificate } from "./endorsement.js";
import { CatchingUpError, TimeoutError, toError } from "./errors.js";
import type { LoginSigner } from "./login-signer.js";
import { oldestWireVersion, protocolVersion, TraderMessage, ValidatorMessage } from "./schema/messages.js";
import type { MessageOf } from "./schema/messages.js";
import type { OpenTransport, Transport } from "./transport.js";

const maxTransferPauseMs = 500;
const maxTransferTimeoutMs = 256_000;
const longReplyKinds: readonly ValidatorMessage["kind"][] = ["updatesReply", "accountReply", "marketsReply"];

/** What all the links of one client share. */
export interface LinkContext {
  readonly verifier: ChainVerifier;
  readonly openTransport: OpenTransport;
  readonly signer: Signer;
  readonly loginSigner: LoginSigner;
  /** How long one frame may keep arriving. It doubles whenever a frame exceeds it. */
  transferTimeoutMs: number;
}

interface Waiter {
  readonly kinds: readonly ValidatorMessage["kind"][];
  accept(message: ValidatorMessage): boolean;
  reject(cause: Error): void;
}

export const notAuthorizedReason = "the key is not authorized for the account";

/** Throws if `message` refuses or ends the login. */
export function checkLogin(message: ValidatorMessage): void {
  if (message.kind === "loginReply" && message.results[0]?.isAuthorized !== true) throw new Error(notAuthorizedReason);
}

export class ValidatorLink {
  private readonly abortController = new AbortController();
  private readonly waiters = new Set<Waiter>();
  private transport: Transport | undefined;
  private transfer: { deadlineMs: number; progressTimeMs: number } | undefined;
  private nextRequestId = 1n;
  private hasLeaderSchedule = false;
  /** The unanswered `hello` and status requests, oldest first. */
  private readonly statusRequests: { knownHeight: bigint; timeMs: number }[] = [];
  /** When the request left that the latest status answers. Undefined if that status was pushed. */
  statusRequestTimeMs: number | undefined;
  minRoundTripMs: number | undefined;
  private lastRoundTripMs = 0;
  /** The validator's own word for its newest result, and for whether that is too old. */
  height = 0n;
  isStalled = false;
  /** Resolves with the cause. */
  readonly closed: Promise<Error>;

  /** With `isSubscribed`, the validator pushes the account's updates. */
  constructor(
    private readonly context: LinkContext,
    private readonly onMessage?: (message: ValidatorMessage) => void,
    private readonly isSubscribed = false,
  ) {
    const { signal } = this.abortController;
    this.closed = new Promise((resolve) => signal.addEventListener("abort", () => resolve(signal.reason as Error)));
  }

  get isClosed(): boolean {
    return this.abortController.signal.aborted;
  }

  /** Whether a requested long frame is arriving, behind which every other reply waits. */
  get isReceiving(): boolean {
    if (this.transfer === undefined || performance.now() - this.transfer.progressTimeMs > maxTransferPauseMs)
      return false;
    return [...this.waiters].some(({ kinds }) => kinds.some((kind) => longReplyKinds.includes(kind)));
  }

  /** How much longer than the least round trip the last status request took, or the oldest pending one has taken. */
  get replyDelayMs(): number {
    const pendingMs = performance.now() - (this.statusRequests[0]?.timeMs ?? Infinity);
    return Math.max(pendingMs, this.lastRoundTripMs) - (this.minRoundTripMs ?? 0);
  }

  get awaitsStatus(): boolean {
    return this.statusRequests.length > 0;
  }

  /** Connects, and follows the validator's epochs. `timeoutMs` applies to each round trip. A seed has no `consensusKey`. */
  async open(address: string, consensusKey: Uint8Array | undefined, timeoutMs: number): Promise<MessageOf<"status">> {
    const { verifier, openTransport } = this.context;
    const { signal } = this.abortController;
    const cancelTimeout = this.closeAfter(timeoutMs, "TLS handshake");
    let checkedCertificate: TlsCertificate | undefined;
    const checkCertificate = (certificate: TlsCertificate) => {
      if (consensusKey !== undefined) verifyEndorsement(verifier, consensusKey, certificate);
      checkedCertificate = certificate;
    };
    try {
      const onClose = (cause: Error) => this.close(cause);
      this.transport = await openTransport({
        address,
        checkCertificate,
        signal,
        onClose,
        onFrame: (frame) => this.receiveFrame(frame),
        onPartialFrame: () => this.recordPartialFrame(),
      });
      if (checkedCertificate === undefined) throw new Error("openTransport did not call checkCertificate");
    } catch (error) {
      this.close(toError(error));
      throw signal.reason;
    } finally {
      cancelTimeout();
    }
    const knownEpoch = verifier.latestEpoch < 0 ? undefined : verifier.latestEpoch;
    const hello = {
      kind: "hello",
      minVersion: oldestWireVersion,
      maxVersion: protocolVersion,
      chainId: verifier.chainId,
      knownEpoch,
      isSubscribed: this.isSubscribed,
    } as const;
    let status = await this.requestReply(hello, "status", timeoutMs);
    while (status.epoch > verifier.latestEpoch) {
      const previousEpoch = verifier.latestEpoch;
      status = await this.requestReply({ kind: "statusRequest", knownHeight: 0n }, "status", timeoutMs);
      if (verifier.latestEpoch === previousEpoch) throw new Error(`epoch ${status.epoch} was named without a proof`);
    }
    return status;
  }

  async logIn(timeoutMs: number): Promise<void> {
    if (this.transport === undefined) throw new Error("logIn was called before open");
    await this.requestReply(
      this.context.loginSigner.signRequest(this.transport.channelBinding),
      "loginReply",
      timeoutMs,
    );
  }

  setScheduleSubscription(hasLeaderSchedule: boolean): void {
    if (this.hasLeaderSchedule === hasLeaderSchedule) return;
    this.hasLeaderSchedule = hasLeaderSchedule;
    this.sendMessage({ kind: "subscribe", hasUpdates: this.isSubscribed, hasLeaderSchedule });
  }

  sendMessage(message: TraderMessage): void {
    if (this.isClosed) return;
    if (message.kind === "hello" || message.kind === "statusRequest") {
      const knownHeight = message.kind === "hello" ? 0n : message.knownHeight;
      this.statusRequests.push({ knownHeight, timeMs: performance.now() });
    }
    this.transport?.sendFrame(encode(TraderMessage, message));
  }

  allocateRequestId(): bigint {
    return this.nextRequestId++;
  }

  /** Resolves with the next message of `kind`, with the request's id if it has one. A timeout closes the link. */
  requestReply<Kind extends ValidatorMessage["kind"]>(
    request: TraderMessage,
    kind: Kind | Kind[],
    timeoutMs: number,
  ): Promise<MessageOf<Kind>> {
    const requestId = "requestId" in request ? request.requestId : undefined;
    const kinds: ValidatorMessage["kind"][] = Array.isArray(kind) ? kind : [kind];
    return new Promise<MessageOf<Kind>>((resolve, reject) => {
      this.abortController.signal.throwIfAborted();
      const cancelTimeout = this.closeAfter(timeoutMs, kinds.join(" or "));
      this.waiters.add({
        kinds,
        accept(message) {
          if (!kinds.includes(message.kind) || ("requestId" in message && message.requestId !== requestId))
            return false;
          cancelTimeout();
          resolve(message as MessageOf<Kind>);
          return true;
        },
        reject(cause) {
          cancelTimeout();
          reject(cause);
        },
      });
      this.sendMessage(request);
    });
  }

  close(cause = new Error("the client closed the connection")): void {
    this.abortController.abort(cause);
    for (const waiter of this.waiters) waiter.reject(cause);
    this.waiters.clear();
  }

  /** Returns a function that cancels the timeout. */
  private closeAfter(timeoutMs: number, expected: string): () => void {
    const onTimeout = () => {
      if (this.isReceiving) timer = setTimeout(onTimeout, timeoutMs);
      else this.close(new TimeoutError(`no ${expected} within ${timeoutMs} ms`));
    };
    let timer = setTimeout(onTimeout, timeoutMs);
    return () => clearTimeout(timer);
  }

  private recordPartialFrame(): void {
    const nowMs = performance.now();
    const { transferTimeoutMs } = this.context;
    this.transfer = { deadlineMs: this.transfer?.deadlineMs ?? nowMs + transferTimeoutMs, progressTimeMs: nowMs };
    if (nowMs < this.transfer.deadlineMs || this.isClosed) return;
    this.context.transferTimeoutMs = Math.min(2 * transferTimeoutMs, maxTransferTimeoutMs);
    this.close(new TimeoutError(`a frame took more than ${transferTimeoutMs} ms`));
  }

  private recordStatus({ state, height, certificate }: MessageOf<"status">): void {
    if (certificate !== undefined && certificate.header.height !== height)
      throw new Error(`a status of height ${height} has the certificate of another`);
    const [request] = this.statusRequests;
    // A reply has a certificate unless the request knew its height. A pushed status never has one.
    const isReply = request !== undefined && (certificate !== undefined || height <= request.knownHeight);
    this.statusRequestTimeMs = isReply ? this.statusRequests.shift()?.timeMs : undefined;
    if (isReply) {
      this.lastRoundTripMs = performance.now() - request.timeMs;
      this.minRoundTripMs = Math.min(this.minRoundTripMs ?? Infinity, this.lastRoundTripMs);
    }
    this.height = height;
    this.isStalled = state !== "live";
  }

  private receiveFrame(frame: Uint8Array): void {
    if (this.isClosed) return;
    this.transfer = undefined;
    try {
      const message = decode(ValidatorMessage, frame);
      if (message.kind === "disconnect") {
        const text = `disconnected as ${message.reason}: ${message.detail}`;
        throw message.reason === "catching_up" ? new CatchingUpError(text) : new Error(text);
      }
      if (message.kind === "genesisReply") this.context.verifier.addGenesis(message.genesis);
      if (message.kind === "epochProofs")
        for (const proof of message.proofs) this.context.verifier.addEpochProof(proof);
      if (message.kind === "status") this.recordStatus(message);
      if (message.kind === "provenUpdates" || message.kind === "provenHeartbeats")
        this.height = message.certificate.header.height;
      this.onMessage?.(message);
      for (const waiter of this.waiters) if (waiter.accept(message)) this.waiters.delete(waiter);
    } catch (error) {
      this.close(toError(error));
    }
  }
}
