// A screening service may leave one question unanswered, and that must hold up no other credit.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Firm } from "./firms.js";
import { Site, eventually, sqliteFile, startNetwork } from "./processes.js";

test("a credit is cleared while the screening of an earlier one has no answer", async (t) => {
  const site = await Site.open();
  t.after(() => site.close());
  const firm = new Firm(site, await startNetwork(site), "north", sqliteFile(site, "north"), { screens: true });
  await firm.setUp([]);
  const [ann, bob] = [await firm.addCustomer("ann"), await firm.addCustomer("bob")];
  let allow;
  const [asked, answer] = [[], new Promise((resolve) => (allow = resolve))];
  firm.receiver.screen = ({ data }) => (asked.push(data.customer), data.customer === "ann" ? answer : { verdict: "allow" });
  await firm.deposit(ann, "1", "USD");
  await eventually("it has asked about ann", () => asked.includes("ann"));
  await firm.deposit(bob, "1", "USD");
  const isAllowed = async (customer) => (await firm.call("GET", "/v1/reviews?state=allowed")).reviews.some(({ proposal }) => proposal.customer === customer);
  await eventually("bob's credit is allowed", () => isAllowed("bob"));

  // The answer counts only if the gateway has not given up on its first question, as it must if that held up bob's.
  allow({ verdict: "allow" });
  await eventually("ann's credit is allowed", () => isAllowed("ann"));
  assert.deepEqual(asked, ["ann", "bob"]);
});
