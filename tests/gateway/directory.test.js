// Finding a payee by phone number, paying by token, and the lists. North sends. East and south serve Kenya, and west claims the world.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { SCREENS, isFitForAll, launchBrowser, openOffice, rows } from "./browser.js";
import { Firm } from "./firms.js";
import { Site, clearOfMidnight, eventually, sqliteFile, startNetwork, startPostgres } from "./processes.js";
import { SETBACKS } from "./setbacks.js";

// Needs a calm disk: a look-up gives each firm 2 s, in which that firm must commit a note of it.

const WORLD = ["+1", "+254", "+255", "+44"];
const [LOOK_UPS, NAMES] = [8, 3];

let site, network, north, east, south, west;
let serial = 100;

async function introduce(firms) {
  await Promise.all(firms.map((firm) => firm.setUp(firms)));
  for (const firm of firms) {
    const hasHeard = async () => (await firm.call("GET", "/v1/partners")).partners.every((it) => it.phone_prefixes);
    await Promise.all([eventually(`${firm.name} has heard from all`, hasHeard), firm.addCustomer("ann", { name: "Ann" }, { USD: "100" })]);
  }
  return firms;
}

before(async () => {
  site = await Site.open();
  network = await startNetwork(site, { charter: { ledger_ms: 0 } });
  const create = (name, remittances, database = sqliteFile(site, name), gateways = 1) => new Firm(site, network, name, database, { remittances, gateways });
  [north, east, south, west] = await introduce([
    create("north", 'phone_prefixes = ["+1"]'),
    create("east", 'phone_prefixes = ["+2547"]', await startPostgres(site, "east-postgres"), 2),
    create("south", 'phone_prefixes = ["+25471"]\nbelieved_prefixes = { west = ["+2557"] }'),
    create("west", `phone_prefixes = ${JSON.stringify(WORLD)}`),
  ]);
});
after(() => site?.close());

const outcome = ({ code, status }) => code ?? status;
const lookUp = async (phone, query = "", firm = north) => (await firm.send("GET", `/v1/payees/${phone}${query}`)).body;
const order = (to, { firm, payee_token }) => ({ from: "ann", firm, to, payee_token, amount: "0.01", asset: "USD" });
const pay = (to, payee, firm = north, options = {}) => firm.settle("/v1/remittances", order(to, payee), options);
const questionsAt = async (firm) => Number((await firm.database.query("SELECT SUM(used) AS used FROM rations WHERE what = 'look-up' AND sender = ''"))[0].used);

async function newPayee(firm, prefix = "+25470", name = "Wanjiru Kamau") {
  const [id, phone] = [`payee-${++serial}`, `${prefix}0000${serial}`];
  await firm.addCustomer(id, { phone, name });
  return { id, phone };
}

test("a number alone finds the firm and a masked name, goes to no other firm, and its token pays", async () => {
  const { id, phone } = await newPayee(east);
  const found = await lookUp(phone, "?from=ann");
  const [{ payee_token }] = found.payees;
  assert.deepEqual(found, { payees: [{ firm: "east", masked_name: "Wa*** K***", payee_token }], unanswered: [] });
  assert.deepEqual(await Promise.all([north, east, south, west].map(questionsAt)), [0, 1, 0, 0]);
  assert.equal(outcome(await pay(phone, found.payees[0])), "confirmed");
  await eventually("she has it", async () => (await east.balances(id)).USD === "0.01");
});

test("a partner that claims several countries hears only the numbers that the operator allows it", async () => {
  const [allowed, other] = [await newPayee(west, "+25570"), await newPayee(west, "+25560")];
  assert.deepEqual([await lookUp(allowed.phone), await lookUp(allowed.phone, "?firm=west"), await lookUp(other.phone, "", south)].map(outcome), Array(3).fill("unknown_payee"));
  assert.equal(await questionsAt(west), 0);
  assert.equal((await lookUp(allowed.phone, "", south)).payees[0].firm, "west");
  assert.deepEqual((await north.call("GET", "/v1/partners")).partners.at(-1), { firm: "west", phone_prefixes: [], ignored_prefixes: WORLD });
});

test("a number at two firms gives both, and a firm that hangs is named and is never taken for a no", async (t) => {
  const [{ phone }, onlySouths] = [await newPayee(east, "+25471"), await newPayee(south, "+25471")];
  await south.addCustomer("twin", { phone, name: "Otieno Odhiambo" });
  const names = async (query) => (await lookUp(phone, query)).payees.map((it) => `${it.firm} ${it.masked_name}`);
  assert.deepEqual([await names(), await names("?firm=south")], [["east Wa*** K***", "south Ot*** O***"], ["south Ot*** O***"]]);
  south.gateways[0].signal("SIGSTOP");
  t.after(() => (south.gateways[0].signal("SIGCONT"), south.ready()));
  const [part, none] = await Promise.all([lookUp(phone), lookUp(onlySouths.phone)]);
  assert.deepEqual([part.payees.length, part.unanswered, none.code], [1, [{ firm: "south", code: "partner_unavailable" }], "partner_unavailable"]);
});

test("a wrong look-up or token gets an error that says what is wrong", async () => {
  const closed = await newPayee(east);
  await east.addCustomer(closed.id, { accepts_remittances: false });
  const asked = [["ann"], ["+254"], [closed.phone], ["+254709999999"], ["+33600000000"], [closed.phone, "?from=nobody"], [closed.phone, "?firm=nowhere"]];
  const codes = await Promise.all(asked.map(async (it) => outcome(await lookUp(...it))));
  assert.deepEqual(codes, ["bad_request", "bad_request", "unknown_payee", "unknown_payee", "unknown_payee", "unknown_customer", "unknown_firm"]);
  assert.match((await pay(closed.phone, { firm: "east", payee_token: "" })).message, /no payee_token/);
  assert.match((await pay(closed.id, { firm: "east", payee_token: `payee_${"0".repeat(32)}` })).message, /must be the phone number/);
});

test("a token pays nobody once its number has gone, whoever has it now, and serves no other number or firm", async () => {
  const changes = [
    ({ id }) => east.addCustomer(id, { phone: null }),
    ({ id, phone }) => east.addCustomer(id, { phone: null }).then(() => east.addCustomer("namesake", { phone, name: "Wanjiru Kamau" })),
    ({ id }) => east.addCustomer(id, { name: "Wambui Kariuki" }),
    ({ id }) => east.call("POST", `/v1/customers/${id}/erasure`, {}).then(async () => assert.deepEqual(await east.database.query(`SELECT * FROM disclosed_names WHERE customer = '${id}'`), [])),
    async (it) => (it.phone = (await newPayee(east)).phone),
    (it) => (it.sender = south),
  ];
  const holdings = () => Promise.all([north, south].map((firm) => firm.call("GET", "/v1/customers/ann/balances")));
  const before = await holdings();
  for (const change of changes) {
    const it = await newPayee(east);
    const { payees: [payee] } = await lookUp(it.phone);
    await change(it);
    const { code, unpaid } = await pay(it.phone, payee, it.sender);
    assert.deepEqual([code, unpaid], ["payee_changed", true], String(change));
  }
  assert.deepEqual([await holdings(), await east.balances("namesake")], [before, {}]);
});

test("a token outlasts a twin, a new seed and an empty database, and an old backup revives none", async () => {
  const [kept, moved] = [await newPayee(east), await newPayee(east)];
  const [[sound], [stale]] = [(await lookUp(kept.phone)).payees, (await lookUp(moved.phone)).payees];
  const restore = await SETBACKS["a backup"](east);
  await east.addCustomer(moved.id, { phone: null });
  await east.addCustomer("successor", { phone: moved.phone, name: "Wanjiru Kamau" });
  const { customers } = await east.call("GET", "/v1/customers");
  const putAgain = async () => {
    await east.ready();
    const lost = (await east.call("GET", "/v1/customers")).customers.map((it, place) => it.details_lost && customers[place]).filter(Boolean);
    assert.ok(lost.length > 0);
    await Promise.all(lost.map(({ id, phone, name }) => east.addCustomer(id, { phone, name })));
  };
  const setbacks = [() => east.changeSeed(), () => restore().then(putAgain), () => SETBACKS["an empty database"](east)().then(putAgain)];
  for (const setback of [...setbacks, () => east.gateways[0].kill(), () => (east.gateways[0].start(), east.gateways[1].kill())]) {
    await setback();
    assert.deepEqual((await Promise.all([pay(kept.phone, sound), pay(moved.phone, stale)])).map(outcome), ["confirmed", "payee_changed"], String(setback));
  }
  east.gateways[1].start();
  await eventually("she has all five", async () => (await east.balances(kept.id)).USD === "0.05");
  assert.deepEqual([await east.balances(moved.id), await east.balances("successor")], [{}, {}]);
});

for (const [kind, open] of Object.entries({ SQLite: sqliteFile, PostgreSQL: startPostgres })) {
  test(`limits on ${kind}`, async (t) => {
    await clearOfMidnight();
    const remittances = `phone_prefixes = ["+254"]\nlimits = { look_ups_per_day = ${LOOK_UPS}, names_per_day = ${NAMES}, unpaid_payees_per_day = 4 }`;
    const [sender, payee] = await introduce([
      new Firm(site, network, "north", sqliteFile(site, `${kind}-north`), { folder: `${kind}-north` }),
      new Firm(site, network, "east", await open(site, `${kind}-books`), { folder: `${kind}-east`, remittances }),
    ]);
    const people = await Promise.all(Array.from({ length: 12 }, () => newPayee(payee)));
    const remit = ({ phone }, payee_token) => pay(phone, { firm: "east", payee_token }, sender);
    const tokens = [];

    await t.test("paying buys no more names, also after a restart, and remittances go on without them", async () => {
      const paid = await Promise.all(people.slice(0, 5).map((it) => remit(it)));
      await payee.gateways[0].kill();
      payee.gateways[0].start();
      paid.push(await remit(people[5]));
      assert.deepEqual(paid.map(outcome), Array(6).fill("confirmed"));
      const nameIn = ({ ivms101 }) => ivms101.beneficiary.beneficiaryPerson[0].naturalPerson.name.nameIdentifier[0].primaryIdentifier;
      assert.deepEqual(paid.map(nameIn).sort(), [...Array(6 - NAMES).fill("(withheld)"), ...Array(NAMES).fill("Wanjiru Kamau")]);
      assert.deepEqual((await Promise.all(people.slice(0, 6).map((it) => remit(it)))).map(nameIn), paid.map(nameIn));
    });

    await t.test("look-ups count whether they are paid, unpaid or miss, a repeat is free, and one sender gets half", async () => {
      const ask = async ({ phone }, query) => {
        const { payees, code } = await lookUp(phone, query, sender);
        return code ?? (tokens.push(payees[0].payee_token), "found");
      };
      const [nobody, heard] = [{ phone: "+254799999999" }, []];
      for (const it of [people[0], people[1], nobody, people[2], people[3], people[0]]) heard.push(await ask(it, "?from=ann"));
      assert.deepEqual(heard.splice(0), ["found", "found", "unknown_payee", "found", "too_many_look_ups", "found"]);
      assert.equal(outcome(await remit(people[0], tokens[0])), "confirmed");
      for (const it of [...people.slice(6, 11), nobody]) heard.push(await ask(it));
      assert.deepEqual(heard, [...Array(LOOK_UPS / 2).fill("found"), "too_many_look_ups", "too_many_look_ups"]);
      assert.equal(outcome(await remit(people[11])), "confirmed");
    });

    await t.test("a token pays although stale numbers have used up the firm's other allowance", async () => {
      await eventually("it is used up", async () => (await sender.send("GET", `/v1/firms/east/payees/+25478888${++serial}`)).status === 429);
      assert.equal(outcome(await sender.call("POST", "/v1/remittances", order(people[9].phone, { firm: "east", payee_token: tokens.at(-1) }), { key: "last" })), "confirmed");
    });

    await t.test("a name cannot be found by trying many beneficiaries", async () => {
      const guess = async (primaryIdentifier) => {
        const beneficiary = { naturalPerson: { name: { nameIdentifier: [{ primaryIdentifier, naturalPersonNameIdentifierType: "LEGL" }] } } };
        return outcome((await sender.send("POST", "/v1/remittances", { ...order(people[5].phone, { firm: "east" }), beneficiary }, { key: primaryIdentifier })).body);
      };
      assert.deepEqual(await Promise.all([..."abcdefghij"].map(guess)), Array(10).fill("declined"));
      assert.deepEqual([await guess("Otieno"), await guess("Kamau")], Array(2).fill("too_many_look_ups"));
    });
  });
}

test("each list gives everything once, in order, whatever the size of its pages", async () => {
  for (const firm of [north, east]) {
    await firm.importCustomers(["Zed,,", "a:1,,", "a-1,,", "0,+12025550100,<b>Zero</b>"]);
    const lists = { customers: ["id", [...firm.customers.keys()].sort()], partners: ["firm", ["east", "north", "south", "west"]], assets: ["code", ["KES", "USD"]], desks: ["firm", []] };
    for (const [name, [key, expected]] of Object.entries(lists)) {
      for (const limit of [1, 2, 1_000]) {
        const all = [];
        for (let cursor = ""; cursor !== null; ) {
          const page = await firm.call("GET", `/v1/${name}?limit=${limit}${cursor && `&cursor=${cursor}`}`);
          assert.equal(page[name].length, Math.min(limit, expected.length - all.length));
          all.push(...page[name]);
          cursor = page.next;
        }
        assert.deepEqual(all.map((it) => it[key]), expected);
      }
    }
    assert.deepEqual((await firm.call("GET", "/v1/customers?limit=1")).customers, [await firm.call("GET", "/v1/customers/0")]);
    assert.match((await firm.send("GET", "/v1/customers?cursor=%00")).body.message, /no cursor/);
  }
});

test("staff see the partners, the assets and the customers", async (t) => {
  const browser = await launchBrowser(site);
  await north.importCustomers(Array.from({ length: 100 }, (_, place) => `many-${place},,`));
  for (const screen of Object.values(SCREENS)) {
    const page = await openOffice(t, browser, `${north.gateways[0].url}/office/directory`, north.token, screen);
    await isFitForAll(page, "directory");
    assert.deepEqual((await rows(page)).slice(0, 4).map((it) => it.trim()), ["east +2547", "north +1", "south +25471", `west None ${WORLD.join(", ")}`]);
    await page.getByRole("link", { name: "List this firm's customers" }).click();
    await isFitForAll(page, "customer-list");
    assert.equal((await rows(page))[0], "0 <b>Zero</b> +12025550100 Yes");
    await page.getByRole("link", { name: "More" }).click();
    assert.equal((await rows(page)).length, north.customers.size - 100);
  }
});
