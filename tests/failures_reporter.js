// A reporter for Node's test runner that tells only of failures: each test's name, where it is, and its error.

import { inspect } from "node:util";

const MOST_CHARACTERS = 2_000;
/** A suite fails with each of its tests, and its tests are cancelled if its hook fails. Neither says anything new. */
const ECHOES = ["subtestsFailed", "cancelledByParent"];

export default async function* failures(events) {
  for await (const { type, data } of events) {
    const error = type === "test:fail" && data.details.error;
    if (!error || ECHOES.includes(error.failureType)) continue;
    yield `${data.name} (${data.file}:${data.line})\n${inspect(error.cause ?? error).slice(0, MOST_CHARACTERS)}\n\n`;
  }
}
