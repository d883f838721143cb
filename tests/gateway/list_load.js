// Times the list of customers and a look-up, at a gateway with that many customers.
//
//   node gateway/list_load.js 1000000

import { Firm } from "./firms.js";
import { Site, eventually, startNetwork, startPostgres } from "./processes.js";

const [count, site] = [Number(process.argv[2]), await Site.open()];
const phoneOf = (number) => `+2547${String(number).padStart(8, "0")}`;
try {
  const firm = new Firm(site, await startNetwork(site), "north", await startPostgres(site, "books"), { remittances: 'phone_prefixes = ["+254"]' });
  await firm.setUp([firm]);
  await firm.importCustomers(Array.from({ length: count }, (_, number) => `c${number},${phoneOf(number)},Customer ${number}`));
  await eventually("the last is found", () => firm.call("GET", `/v1/payees/${phoneOf(count - 1)}`), 300_000);
  const paths = [(it) => `/v1/customers?cursor=c${it}`, (it) => `/v1/customers?limit=1000&cursor=c${it}`, (it) => `/office/directory/customers?cursor=c${it}`, (it) => `/v1/payees/${phoneOf(it)}`];
  for (const pathOf of paths) {
    const times = [];
    while (times.length < 100) {
      const began = performance.now();
      await firm.call("GET", pathOf(Math.floor(Math.random() * count)));
      times.push(performance.now() - began);
    }
    times.sort((left, right) => left - right);
    console.log(`${pathOf(0)}: median ${times[50].toFixed(1)} ms, longest ${times[99].toFixed(1)} ms`);
  }
} finally {
  await site.close();
}
