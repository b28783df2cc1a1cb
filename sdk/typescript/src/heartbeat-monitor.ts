// Finds that the client's validator withholds the account's heartbeats. Its C++ twin runs the same scenarios.
//
// A login starts a period in which a heartbeat must come. If none does, either the account is not registered or the
// validator is faulty, and only a verified update or more than a third of stake can tell which.
import { isHeartbeatSuperseded } from "./schema/trading.js";

/** `missing`: one is overdue for the first time since the login, and nothing shows that the account is registered. */
export type HeartbeatFinding = "none" | "missing" | "withheld";

export class HeartbeatMonitor {
  isMissing = false;
  private periodStart: { height: bigint; timeMs: bigint } | undefined;
  private registeredHeight: bigint | undefined;

  get isRegistered(): boolean {
    return this.registeredHeight !== undefined;
  }

  /** Whether a withheld update would show. Otherwise the client must ask other validators. */
  get isWatching(): boolean {
    return this.periodStart !== undefined && !this.isMissing;
  }

  /** The account's login has ended. */
  onLogout(): void {
    this.periodStart = undefined;
    this.isMissing = false;
  }

  /** A status after the login shows the verified block of `height` and `timeMs` as the validator's newest. */
  onStatus(height: bigint, timeMs: bigint): void {
    if (height >= (this.registeredHeight ?? 0n)) this.periodStart ??= { height, timeMs };
  }

  onHeartbeat(height: bigint, timeMs: bigint): void {
    this.onRegistered(height);
    if (height > (this.periodStart?.height ?? -1n)) this.periodStart = { height, timeMs };
  }

  /** It is proven that the account was registered at `height`. */
  onRegistered(height: bigint): void {
    if (this.registeredHeight === undefined || height < this.registeredHeight) this.registeredHeight = height;
    this.isMissing = false;
    // The account may have registered after its slot in this period.
    if (this.periodStart !== undefined && this.periodStart.height < this.registeredHeight) this.periodStart = undefined;
  }

  /** The validator must have pushed all heartbeats up to the block time `timeMs`. */
  checkHeartbeats(timeMs: bigint): HeartbeatFinding {
    if (this.periodStart === undefined || !isHeartbeatSuperseded(this.periodStart.timeMs, timeMs)) return "none";
    if (this.isRegistered) return "withheld";
    if (this.isMissing) return "none";
    this.isMissing = true;
    return "missing";
  }
}
