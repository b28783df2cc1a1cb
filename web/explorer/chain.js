// What the explorer knows of the chain, from the observer that served the page.
import { fetchJson } from "../common/polling.js";

/**
 * @typedef {{index: number, name: string, stake: number}} Validator
 * @typedef {{height: number, hash: string, time_ms: number, proposer: number, order_count: number,
 *   output_count: number}} Block
 */

const maxBlockCount = 240;

export class Chain {
  name = "";
  id = "";
  /** @type {number | undefined} */
  epoch;
  /** @type {Validator[]} */
  validators = [];
  /** Consecutive, newest first. @type {Block[]} */
  blocks = [];
  /** The observer's state, if it answers. @type {string | undefined} */
  state;
  /** During a halt, what each validator tells the observer. @type {{index: number, state: string}[]} */
  validatorStates = [];

  async updateValidators() {
    const reply = await fetchJson("v1/chain");
    // The address now serves another chain, as after a devnet is made again.
    if (this.id && this.id !== reply.chain_id) location.reload();
    ({ name: this.name, chain_id: this.id, epoch: this.epoch, validators: this.validators } = reply);
    this.validatorStates = this.state === "stalled" ? (await fetchJson("v1/explorer/validators")).validators : [];
  }

  async updateBlocks() {
    const { blocks } = await fetchJson(`v1/explorer/blocks?after=${this.blocks[0]?.height ?? 0}`);
    this.blocks = [...blocks, ...this.blocks].slice(0, maxBlockCount);
  }

  /** @param {number} index */
  getValidatorName(index) {
    return this.validators.find((validator) => validator.index === index)?.name ?? `Validator ${index}`;
  }
}
