// Marks the test of a bug that is still open. docs/known-issues.md lists these bugs.
import assert from "node:assert/strict";

/**
 * Wraps `test` so that the test still runs, and passes as long as one of its assertions fails:
 *
 *     knownBug(44, test)('a firm keeps its gateway', async () => { ... });
 *
 * Once the bug is mended, the test complains until the mark is taken off. A test that depends on a race is marked `racy`,
 * and may go either way. An error that is no assertion's fails the test in both cases.
 */
export function knownBug(number, test, { racy = false } = {}) {
  return (name, ...rest) => {
    const body = rest.pop();
    return test(`${name} (expected to fail: bug ${number})`, ...rest, async (context) => {
      try {
        await body(context);
      } catch (error) {
        if (!(error instanceof assert.AssertionError)) throw error;
        context.diagnostic(`bug ${number} shows: ${error.message.split("\n")[0]}`);
        return;
      }
      assert.ok(racy, `bug ${number} no longer shows. Take the mark off this test, and the bug out of the known issues.`);
    });
  };
}
