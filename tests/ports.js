// Blocks of ports for tests that run side by side, in one process or in many. Under scripts/test, each file has all ports to itself.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const PATIENCE_MS = 120_000;

const listeningPorts = () => [...readFileSync("/proc/net/tcp", "utf8").matchAll(/:(\w{4}) 0{8}:0000 0A /g)].map(([, port]) => parseInt(port, 16));

/** Listening at the first port of a block claims the others, also while no program uses them. */
class Block {
  #claim = createServer().unref();
  #next;
  #end;

  static async claim(first, size) {
    const block = new Block();
    [block.#next, block.#end] = [first + 1, first + size];
    if (!(await once(block.#claim.listen(first, "127.0.0.1"), "listening").then(() => true, () => false))) return undefined;
    // A test that crashed has lost its claim, but may have left a server behind.
    if (!listeningPorts().some((port) => port > first && port < first + size)) return block;
    block.release();
  }

  /** The first of `count` ports in a row. */
  take(count) {
    if (this.#next + count > this.#end) throw new Error("this block of ports is used up; claim another");
    return (this.#next += count) - count;
  }

  release() {
    this.#claim.close();
  }
}

export class PortRange {
  #turn = 0;

  constructor({ first, blocks, portsInABlock }) {
    Object.assign(this, { first, blocks, portsInABlock });
  }

  /** Blocks take turns, so that one which was just released rests. If all are taken, this waits for one. */
  async claim(patienceMs = PATIENCE_MS) {
    const { first, blocks, portsInABlock } = this;
    for (const deadline = Date.now() + patienceMs; ; await sleep(100)) {
      for (let left = blocks; left > 0; left--) {
        const block = await Block.claim(first + (this.#turn++ % blocks) * portsInABlock, portsInABlock);
        if (block) return block;
      }
      if (Date.now() >= deadline) throw new Error(`no block of ports from ${first} to ${first + blocks * portsInABlock - 1} is free; run fewer tests at once, or end the servers that are left there`);
    }
  }
}
