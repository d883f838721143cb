# Bug 1146: a partner can say that it has any number of one country

**Who found it.** A reading of the documents and the journal.

**How it showed.** A partner that claims a prefix hears the numbers that are looked up, and can answer with a customer of its own.

**The cause.** Nothing that a gateway can check says whose a phone number is. An honest firm and a lying one send the same messages.

**It has no fix within Trellis.** Take two firms that each have a customer with some number: one was given it by the telephone company, and one made it up. Their gateways hold the same books and send the same bytes, so any rule believes both or neither. Only a registry outside the scheme could tell them apart.

Believing no prefix by default would end every look-up of a firm that follows the guide, and the partners that it then lists could lie as before. The gateway never chooses among the firms that answer.

**The test.** "a partner cannot say that it has a number" in `tests/gateway/allowances.test.js`, which is expected to fail.
