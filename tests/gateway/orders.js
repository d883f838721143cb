// A campaign's back ends, which write down all that they send and hear.

/** Sends an order until its answer is final, and returns that. With `copies` it goes to several gateways at once, as from a client
 * that timed out and did not know that its request lives on. One that never gets a final answer is for the check to report. */
export async function send(firm, { key, request, copies = 1, gateway = 0, heard }) {
  const copy = (_, place) => firm.settle(request.firm ? "/v1/remittances" : "/v1/payments", request, { key, gateway: gateway + place, heard: (body) => heard.push(body) });
  return (await Promise.allSettled(Array.from({ length: copies }, copy)))[0].value;
}

/** A payment between two customers of one firm. */
export function pay({ payments }, firm, request, expected = {}) {
  const order = { key: `p${payments.length}`, sender: firm.name, request, heard: [], ...expected };
  payments.push(order);
  return send(firm, order);
}
