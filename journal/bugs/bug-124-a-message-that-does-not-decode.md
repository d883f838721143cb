# Bug 124: a drawn run stopped at a message that does not decode

**Mended.** It was a fault of the simulator alone.

**How it showed.** The simulator encodes and decodes a sample of all messages, and at seed 70010219 one of them did not decode.

**The cause.** A liar that forges history made up a value with the sequence 18374686479671623730. The top bit of an encoded sequence says that an outcome follows, so the decoder expected one that was not there.
A real node would have dropped that message.

**The fix.** A liar's peers get what they would decode, and nothing if that fails. An honest node's message must still decode to itself.

**Why the flag stays.** A value's hash covers its encoding, and stored ledgers have values with that bit, so every decoder must read it for ever. A tag of its own for new values would be a second form beside it, and would remove nothing.
No node can meet the ambiguity: decoding never gives a sequence of 2^63 or more, and a node makes values only for its open slots.

**The test.** `a_run_outlasts_a_forgers_answer_to_a_scrambled_request` failed before.
