// Reads `go test -json`. Prints the output of the tests that failed or never ended, and then the longest tests.
const tests = new Map(); // those that are running, by name
const times = [];

function follow({ Action, Test, Output, Time, Key }) {
  if (!Test) {
    process.stdout.write(Output ?? "");
    return;
  }
  if (!tests.has(Test)) tests.set(Test, { output: "" });
  const test = tests.get(Test);
  test.output += Output ?? "";
  // A test's time counts from when it last stopped waiting for its turn.
  if (Action === "run" || Action === "cont" || Key === "entered") test.began = Date.parse(Time);
  if (Action === "fail") process.stdout.write(test.output);
  if (["pass", "fail", "skip"].includes(Action)) {
    times.push({ Test, Action, seconds: (Date.parse(Time) - test.began) / 1000 });
    tests.delete(Test);
  }
}

function summarize() {
  for (const { output } of tests.values()) process.stdout.write(output.replace(/^=== (RUN|PAUSE|CONT) .*\n/gm, ""));
  const count = (action) => times.filter((t) => t.Action === action).length;
  console.log(`${count("pass")} passed, ${count("fail")} failed, ${count("skip")} skipped. The longest:`);
  for (const { Test, seconds } of times.sort((a, b) => b.seconds - a.seconds).slice(0, 12)) {
    console.log(`${seconds.toFixed(0).padStart(6)} s  ${Test}`);
  }
  if (count("pass") === 0) process.exitCode = 1; // a pattern that selects nothing checks nothing
}

const lines = require("node:readline").createInterface({ input: process.stdin });
lines.on("line", (line) => follow(JSON.parse(line))).on("close", summarize);
