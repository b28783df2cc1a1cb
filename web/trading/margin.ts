// A market's leverage, its margin mode, and the margin of an isolated position.
import { getElement, getInput, onAction, onSubmit, setContent } from "../common/dom.js";
import { formatName } from "../common/format.js";
import type { AccountSession, PageOperation } from "./account_session.js";
import { getDialog, readCount, readInteger } from "./controls.js";
import { formatExactUsd, formatPrice, formatUsd, getMaxLeverage } from "./figures.js";
import { SubmissionLine } from "./submission_line.js";

const modeExplanations = {
  cross: "Cross: the position shares your whole balance with your other cross positions.",
  isolated: "Isolated: the position can lose only its own margin.",
};

export class MarginDialog {
  private marketId = 0;
  private line: SubmissionLine;

  constructor(private readonly session: AccountSession) {
    this.line = new SubmissionLine(session, "margin-message");
    onSubmit("leverage-form", () =>
      this.submit("leverage", () => {
        const leverage = readInteger("leverage", "leverage", 1, getMaxLeverage(this.parameters));
        return [{ kind: "setLeverage", market: this.marketId, leverage }, `A leverage of ${leverage}×`];
      }),
    );
    onAction("switch-mode", (_, { detail: clickCount }) => {
      const mode = this.getSettings().mode === "cross" ? "isolated" : "cross";
      if (clickCount <= 1)
        this.submit("leverage", () => [
          { kind: "setMarginMode", market: this.marketId, mode },
          `The switch to ${mode} margin`,
        ]);
    });
    onSubmit("isolated-form", () => this.transferMargin(1n));
    onAction("remove-margin", () => this.transferMargin(-1n));
  }

  private get parameters() {
    return this.session.markets[this.marketId].parameters;
  }

  open(): void {
    if (!this.line.isSending) this.line = new SubmissionLine(this.session, "margin-message");
    this.render(this.marketId);
    getDialog("margin").showModal();
  }

  render(marketId: number): void {
    this.marketId = marketId;
    const { mode, leverage, size, isolatedMargin, liquidationPrice } = this.getSettings();
    setContent("margin-summary", this.session.snapshot ? `${formatName(mode)} ${leverage}×` : "");
    setContent("margin-title", `Margin in ${this.parameters.name}`);
    setContent("leverage-label", `Leverage: now ${leverage}×, at most ${getMaxLeverage(this.parameters)}×`);
    setContent("mode-explanation", modeExplanations[mode]);
    setContent("switch-mode", `Switch to ${mode === "cross" ? "isolated" : "cross"}`);
    getElement("isolated-form").hidden = mode !== "isolated" || size === 0n;
    const liquidation = formatPrice(liquidationPrice, this.parameters);
    setContent("isolated-label", `Margin: ${formatUsd(isolatedMargin)} USD, liquidation at ${liquidation}`);
    this.line.render();
  }

  private getSettings() {
    const defaults = { mode: "cross", size: 0n, isolatedMargin: 0n, liquidationPrice: 0n } as const;
    const position = this.session.snapshot?.positions.find(({ market }) => market === this.marketId);
    return position ?? { ...defaults, leverage: getMaxLeverage(this.parameters) };
  }

  private transferMargin(sign: bigint): void {
    this.submit("margin-amount", () => {
      const amount = readCount("margin-amount", "amount");
      const description = `${sign > 0n ? "Adding" : "Removing"} ${formatExactUsd(amount)} USD of margin`;
      return [{ kind: "transferIsolatedMargin", market: this.marketId, amount: sign * amount }, description];
    });
  }

  /** Empties the field `fieldId`, so that a second click repeats nothing. */
  private submit(fieldId: string, prepare: () => [PageOperation, string]): void {
    if (this.line.isSending) return;
    const isSubmitted = this.line.submit(() => {
      const [operation, description] = prepare();
      return [operation, `${description} in ${this.parameters.name}`];
    });
    if (isSubmitted) getInput(fieldId).value = "";
  }
}
