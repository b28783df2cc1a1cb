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
  blockIntervalMs = 0;
  /** @type {number | undefined} */
  epoch;
  /** @type {Validator[]} */
  validators = [];
  /** Consecutive, newest first. @type {Block[]} */
  blocks = [];
  /** The observer's state, if it answers. @type {string | undefined} */
  state;
  /** What each validator tells the observer. @type {{index: number, state: string}[]} */
  validatorStates = [];
  /** @type {{index: number, name: string}[]} */
  jailedValidators = [];

  async updateValidators() {
    const reply = await fetchJson("v1/chain");
    // The address now serves another chain, as after a devnet is made again.
    if (this.id && this.id !== reply.chain_id) location.reload();
    ({ name: this.name, chain_id: this.id, epoch: this.epoch, validators: this.validators } = reply);
    this.blockIntervalMs = reply.block_interval_ms;
    ({ validators: this.validatorStates, jailed: this.jailedValidators } = await fetchJson("v1/explorer/validators"));
  }

  async updateBlocks() {
    const [newest] = this.blocks;
    /** Ends with `newest`, unless too many have followed it. @type {{blocks: Block[]}} */
    const { blocks } = await fetchJson(`v1/explorer/blocks?after=${newest ? newest.height - 1 : 0}`);
    if (newest && blocks.at(-1)?.hash === newest.hash) {
      this.blocks = [...blocks, ...this.blocks.slice(1)].slice(0, maxBlockCount);
    } else {
      // This includes a devnet that was made again from the same seed, and so has the same chain id.
      this.blocks = blocks;
    }
  }

  /** Returns the known blocks since the last halt, newest first. Earlier ones say nothing about the present. */
  getRecentBlocks() {
    // The observer's limit for the state "stalled".
    const maxBlockGapMs = Math.max(1000, 4 * this.blockIntervalMs);
    const count = this.blocks.findIndex(
      (block, index) => this.blocks[index - 1]?.time_ms - block.time_ms > maxBlockGapMs,
    );
    return count < 0 ? this.blocks : this.blocks.slice(0, count);
  }

  /** @param {number} index */
  getValidatorName(index) {
    return this.validators.find((validator) => validator.index === index)?.name ?? `Validator ${index}`;
  }
}
