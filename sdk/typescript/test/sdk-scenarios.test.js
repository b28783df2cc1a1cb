// The state machines that both SDKs have, on the scenarios that the C++ tests run too.
import assert from "node:assert/strict";
import { test } from "node:test";

import { HeartbeatMonitor } from "../dist/heartbeat-monitor.js";
import { LagMonitor } from "../dist/lag-monitor.js";
import { MarketsMonitor } from "../dist/markets-monitor.js";
import { PageChain } from "../dist/page-chain.js";
import { ScheduleSource } from "../dist/schedule-source.js";
import { StreamCoverage } from "../dist/stream-coverage.js";
import { runScenarios } from "./scenarios.js";

test("the lag monitor follows the shared scenarios", () => {
  let monitor;
  return runScenarios("lag-monitor", {
    start: ([nowMs, timeMs]) => (monitor = new LagMonitor(Number(timeMs), Number(nowMs))),
    result: ([nowMs, timeMs]) => monitor.onResult(Number(timeMs), Number(nowMs)),
    move: ([nowMs, timeMs]) => monitor.onMove(Number(timeMs), Number(nowMs)),
    // This SDK checks on each tick, and so has no deadline.
    deadline: () => {},
    status: ([nowMs, timeMs, ageMs, expected], line) =>
      assert.equal(monitor.detectLag(Number(timeMs), Number(ageMs), Number(nowMs)), expected === "lag", line),
  });
});

test("the schedule source follows the shared scenarios", () => {
  const source = new ScheduleSource();
  return runScenarios("schedule-source", {
    promise: () => source.onPromised(),
    reset: () => source.resetToIngress(),
    decline: ([leader]) => source.onNotLeading(Number(leader)),
    close: ([validator]) => source.onClose(Number(validator)),
    schedule: ([sender, size, expected], line) =>
      assert.equal(source.acceptSchedule(Number(sender) || undefined, size === "empty"), expected === "followed", line),
  });
});

test("the markets monitor follows the shared scenarios", () => {
  let monitor;
  const makeHeader = ([height, hashByte, timeMs = "0"]) => ({
    height: BigInt(height),
    timeMs: BigInt(timeMs),
    stateRoots: { marketsHash: Uint8Array.of(Number(hashByte)) },
  });
  return runScenarios("markets-monitor", {
    start: () => (monitor = new MarketsMonitor()),
    move: () => monitor.resetDeadline(),
    push: (fields) => monitor.onPush(makeHeader(fields)),
    result: (fields, line) =>
      assert.equal(
        monitor.detectWithholding(makeHeader(fields), 500, Number(fields[3])),
        fields[4] === "withheld",
        line,
      ),
  });
});

test("the heartbeat monitor follows the shared scenarios", () => {
  let monitor;
  return runScenarios("heartbeat-monitor", {
    start: () => (monitor = new HeartbeatMonitor()),
    logout: () => monitor.onLogout(),
    status: (fields) => monitor.onStatus(...fields.map(BigInt)),
    heartbeat: (fields) => monitor.onHeartbeat(...fields.map(BigInt)),
    registered: ([height]) => monitor.onRegistered(BigInt(height)),
    check: ([timeMs, ...expected], line) => {
      const finding = monitor.checkHeartbeats(BigInt(timeMs));
      assert.deepEqual([finding, monitor.isWatching ? "watching" : "polling"], expected, line);
    },
  });
});

test("the page chain follows the shared scenarios", () => {
  let chain;
  const parseItems = (text) => (text === "-" ? [] : text.split(",").map((item) => item.split(":").map(BigInt)));
  const parseLists = (orders, runs) => ({
    openOrders: parseItems(orders).map(([clientOrderId, filledSize]) => ({ order: { clientOrderId }, filledSize })),
    usedIdRuns: parseItems(runs).map(([first, last]) => ({ first, last })),
  });
  return runScenarios("page-chain", {
    start: () => (chain = new PageChain()),
    lists: (fields, line) => assert.deepEqual(chain.lists, parseLists(...fields), line),
    page: ([height, updateHeight, baseHeight, changedIds, orders, runs, expected], line) => {
      const page = {
        baseUpdateHeight: parseItems(baseHeight).flat()[0],
        changedIds: parseItems(changedIds).flat(),
        ...parseLists(orders, runs),
      };
      const addPage = () => chain.addPage(BigInt(height), BigInt(updateHeight), page);
      if (expected === "ok") addPage();
      else assert.throws(addPage, /does not follow/, line);
    },
  });
});

test("the stream coverage follows the shared scenarios", () => {
  let coverage;
  const makeRound = (round) => ({ epoch: 1, round: BigInt(round) });
  return runScenarios("stream-coverage", {
    start: () => (coverage = new StreamCoverage()),
    promise: ([round, first, last, expected], line) =>
      assert.equal(coverage.addPromise(makeRound(round), Number(first), Number(last)), expected === "earlier", line),
    outcome: ([first, sequence, kind]) => coverage.addOutcome(Number(first), Number(sequence), kind === "cancel"),
    check: ([round, first, sequence, expected], line) =>
      assert.equal(coverage.isGapFree(makeRound(round), Number(first), Number(sequence)), expected === "free", line),
  });
});
