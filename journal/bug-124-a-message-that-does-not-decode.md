# Bug 124: a drawn run stopped at a message that does not decode

**Open.** It is probably a fault of the simulator alone.

**How it showed.** The simulator encodes and decodes a sample of all messages, and at seed 70010219 one of them did not decode. At `bba411b8` that seed takes another course, and passes.

**The likely cause.** The trace ends where a liar that forges history is asked, by one that scrambles, for ledger 1,099,511,627,579. So the message is probably that forger's answer, which a real node would refuse.
We did not confirm its sender. No mend was tried. One would drop such a message if a liar sent it, and still fail if an honest node did.

**The test.** `a_run_outlasts_a_forgers_answer_to_a_scrambled_request` is expected to fail.
