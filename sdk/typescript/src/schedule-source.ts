// Chooses the validator whose leader schedule a direct client follows. It does no I/O, and its C++ twin runs the same
// scenarios.
//
// That is the ingress at first. A starved or silent one names leaders whose turns have passed, and those then decline.
// The client takes its schedules from the second such leader, so no single validator can make itself the source.
export class ScheduleSource {
  /** Undefined while the source is the ingress. */
  leader: number | undefined;
  /** The last one since a promise. */
  private decliningLeader: number | undefined;

  onPromised(): void {
    this.decliningLeader = undefined;
  }

  /** `leader` is not the ingress, and has declined a request with `not_leading`. */
  onNotLeading(leader: number): void {
    const isSecond = (this.decliningLeader ?? leader) !== leader;
    this.decliningLeader = isSecond ? undefined : leader;
    if (isSecond) this.leader = leader;
  }

  /**
   * `sender` is undefined for the ingress, whose empty schedule always counts: it sends the client to the light path.
   * Returns whether to follow the schedule.
   */
  acceptSchedule(sender: number | undefined, isEmpty: boolean): boolean {
    if (!isEmpty) return sender === this.leader;
    if (sender === undefined || sender === this.leader) this.leader = undefined;
    return sender === undefined;
  }

  onClose(validator: number): void {
    if (this.leader === validator) this.leader = undefined;
  }

  resetToIngress(): void {
    this.leader = this.decliningLeader = undefined;
  }
}
