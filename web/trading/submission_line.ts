// The line of text beside a group of controls: their last error, or what became of their last action.
import { createSpan, setContent } from "../common/dom.js";
import { getErrorMessage } from "../common/format.js";
import { isResolved } from "./account_session.js";
import type { AccountSession, PageOperation, Submission } from "./account_session.js";
import { describeSubmission } from "./outcomes.js";

export class SubmissionLine {
  submission: Submission | undefined;
  private error = "";

  constructor(
    private readonly session: AccountSession,
    private readonly elementId: string,
  ) {}

  /** Until the last action has an outcome or a notice. */
  get isSending(): boolean {
    return this.submission !== undefined && !isResolved(this.submission) && this.submission.action?.hasNotice !== true;
  }

  /** `prepare` throws to refuse the input. Returns whether the action was submitted. */
  submit(prepare: () => [PageOperation, description: string]): boolean {
    try {
      this.submission = this.session.submitOperation(...prepare());
      this.error = "";
    } catch (error) {
      this.error = getErrorMessage(error);
    }
    this.session.onChange();
    return this.error === "";
  }

  showError(text: string): void {
    this.error = text;
    this.session.onChange();
  }

  render(): void {
    if (this.error !== "") setContent(this.elementId, createSpan("bad", this.error));
    else setContent(this.elementId, ...(this.submission ? describeSubmission(this.session, this.submission) : []));
  }
}
