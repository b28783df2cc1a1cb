// The TypeScript SDK and the gateway tell the truth through pauses and halts, and the audit finds it if they do not.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { Devnet, runTuvaloToExit, tuvaloProgram } from "../harness/devnet.js";

const startProgram = promisify(execFile);

async function recordAnswers(devnet, historyPath) {
  const loadOptions = ["--rate=300", "--duration=600", `--history=${historyPath}`];
  const load = startProgram(tuvaloProgram, ["load", "--devnet", devnet.directory, ...loadOptions]);
  try {
    await Promise.race([once(load.child.stdout, "data"), load]);
    const probe = startProgram(process.execPath, [join(import.meta.dirname, "probe.js"), devnet.directory, "9"]);
    await once(probe.child.stderr, "data");
    const { validators } = await devnet.readNodes();
    for (const indexes of [[0], [1], [2], [3], [0, 1], [2, 3]]) {
      await sleep(500);
      for (const index of indexes) process.kill(validators[index].pid, "SIGSTOP");
      await sleep(600 * indexes.length);
      for (const index of indexes) process.kill(validators[index].pid, "SIGCONT");
    }
    return (await probe).stdout
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line));
  } finally {
    load.child.kill("SIGINT");
    await load;
  }
}

test("the audit passes true answers and names each false one", async (context) => {
  const devnet = await Devnet.start(
    "--validators=4",
    "--observers=0",
    "--traders=20",
    "--markets=2",
    "--proof-profile=none",
  );
  context.after(() => devnet.stop());
  const [historyPath, answersPath] = ["history", "answers"].map((name) => join(devnet.scratchDirectory, name));
  const answers = await recordAnswers(devnet, historyPath);
  const checkAnswers = async (lines) => {
    await writeFile(answersPath, lines.map((line) => JSON.stringify(line)).join("\n"));
    return runTuvaloToExit([
      "check",
      "--strict",
      "--devnet",
      devnet.directory,
      "--history",
      historyPath,
      "--answers",
      answersPath,
    ]);
  };

  const { exitCode, output, errors } = await checkAnswers(answers);
  assert.equal(exitCode, 0, errors);
  context.diagnostic(output);
  for (const stream of ["typescript-sdk", "gateway-0"]) {
    const executed = answers.find((line) => line.stream === stream && line.answer === "executed");
    const denied = answers.with(answers.indexOf(executed), { ...executed, answer: "not_executed" });
    assert.match(
      (await checkAnswers(denied)).errors,
      new RegExp(`P3 violated: the order of ${stream} .* not executed`),
    );
  }
  assert.match((await checkAnswers(answers.toReversed())).errors, /P2 violated: .* after a later one of its stream/);
  const invented = { ...answers[0], price: 5, answer: "executed" };
  assert.match((await checkAnswers([...answers, invented])).errors, /P1 violated: .* at 5 was reported as executed/);
  assert.match(
    (await checkAnswers([answers[0], { answer: "executed" }])).errors,
    /line 2: the field stream is missing/,
  );
});
