"""Takes each rule out of the gateway's engine in turn, and shows which of its simulator's checks then fail (mutation testing).

    python3 scripts/remove_engine_rules.py [RULE...]

It edits the sources and puts them back, so run it in a clean checkout. It exits with 1 if no check misses some rule.
"""

import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

SOURCES = Path(__file__).resolve().parent.parent / "crates/engine/src"

# A file, a text that it has just once, and what takes its place. White space does not count.
RULES: dict[str, tuple[str, str, str]] = {
    "turn_first": ("engine.rs", "self.blocks.send(&self.deciding.writer.blocks, &mut call);", "self.deciding.flights.launch(&self.memory, &mut self.out); self.blocks.send(&self.deciding.writer.blocks, &mut call);"),
    "lost_turns_stay_home": ("engine.rs", "reply.as_ref().is_some_and(|it| it.is_committed)", "reply.is_some()"),
    "reserve_the_turn": ("exchanges.rs", "RESERVATION_MS: u64 = 100;", "RESERVATION_MS: u64 = 0;"),
    "promise_before_posting": ("ledgers.rs", "!self.extract().is_empty() &&", "false &&"),
    "fence": ("fence.rs", "if *ledger > memory.head().last.sequence {", "if *ledger == u64::MAX {"),
    "fence_by_a_later_exchange": ("fence.rs", "self.unasked.push(new);", "self.asked.push(new); self.unasked.push(Arrivals::default());"),
    "no_answer_without_a_floor": ("fence.rs", "self.least = None;", "self.least = Some(0); (self.told).extend(self.unasked.drain(..).map(|it| (0, it)));"),
    "books_that_went_back_wait": ("fence.rs", "is_some_and(|it| it <= memory.head().last.sequence)", "is_some()"),
    "note_how_far_they_were": ("fence.rs", "self.least.map(|it| it.max(ledger));", "self.least;"),
    "looks_run_again": ("looks.rs", "if self.ran_at != Some(step) {", "if self.ran_at.is_none() {"),
    "strange_rows_are_dropped": ("memory.rs", "if let Some(Some(read)) = steps.min() {", "if let Some(read) = steps.min().map(|it| it.unwrap_or(0)) {"),
    "start_again_from_a_strange_fetch": ("engine.rs", "self.start_from(head.clone());", ""),
    "start_again_from_a_strange_head": ("engine.rs", "if self.memory.is_strange(&head, saved) {", "if false {"),
    "meet_a_later_head_from_a_slow_read": ("memory.rs", "(is_ahead ||", "(false && is_ahead ||"),
    "evict_only_what_is_saved": ("memory.rs", "&& self.readable() >= self.aged", "&& self.saved >= self.trail.first()"),
    "open_fetches_count": ("memory.rs", "self.fetches.oldest().unwrap_or(self.saved)", "self.saved"),
    "posting_waits_for_saves": ("memory.rs", "self.lag.rows < self.limits.unsaved_rows", "true"),
    "deciding_waits_for_saves": ("memory.rs", "self.lag.deals < self.limits.unsaved_deals", "true"),
    "blocks_wait_for_no_save": ("turns.rs", "false => self.queue.take_blocks(),", "false => return true,"),
    "new_claims_reach_memory": ("phones.rs", "claims.add((claim.customer, claim.details));", ""),
    "unsaved_claims_stay": ("memory.rs", "self.phones.sweep(self.readable(), now_ms);", "self.phones.sweep(self.fetches.oldest().unwrap_or(self.posted()), now_ms);"),
    "doubt_unsaved_losses": ("phones.rs", "|| read < self.lacking", ""),
    "doubt_known_numbers": ("phones.rs", "self.lacking = step; self.expire();", "self.lacking = step;"),
    "numbers_are_read_ahead": ("fence.rs", "memory.foresee(PHONE_AHEAD_MS,", "memory.foresee(0,"),
    "void_records_are_decided_again": ("answers.rs", "=> again.push(job),", "=> out.end(job.asker, done(None)),"),
    "watches_outlast_a_new_start": ("engine.rs", "self.answers.watch_anew();", ""),
    "withdrawn_requests_are_counted": ("outbox.rs", "self.waiting -= usize::from(!is_waiting);", ""),
    "twins_share_blocks": ("blocks.rs", "self.owe(new, owed);", ""),
    "blocks_are_forgiven": ("blocks.rs", "self.shared.iter().filter(|it| !owed.contains(it))", "self.shared.iter().filter(|it| false && !owed.contains(it))"),
    "twins_forget_forgiven_blocks": ("blocks.rs", "over.for_each(|it| owed.forgive(it));", ""),
    "twins_name_each_others_appends": ("flights.rs", "!self.names.contains_key(&ShortId::of(&flight.id))", "false"),
    "take_over_appends": ("engine.rs", "self.deciding.flights.send_adopted(&mut self.out);", ""),
    "land_after_an_exchange": ("engine.rs", "self.owes_landing = self.is_writer;", ""),
    "appends_stay_until_saved": ("flights.rs", ".take_while(|it| it.ledger <= saved)", ""),
    "restored_appends_are_deleted": ("flights.rs", "} else if !self.open.contains_key(&id) &&", "} else if false &&"),
    "restored_appends_are_looked_for": ("engine.rs", ".filter(|_| !self.deciding.flights.is_empty())", ""),
    "wake_a_resting_network": ("engine.rs", "stands_behind && self.is_ready;", "false;"),
}  # fmt: skip


def failures() -> Counter[str]:
    """Counts the campaign's seeds by the promise that broke, and names the other tests that fail."""
    command = ["cargo", "test", "--release", "--package=trellis-engine", "--test=sim"]
    output = subprocess.run(command, capture_output=True, text=True, check=False)
    if "test result" not in output.stdout:
        sys.exit(output.stderr)
    broken = re.findall(r"^seed \d+: (?:assertion .*? failed: )?([^:\n]+)", output.stdout, re.MULTILINE)
    return Counter(broken + re.findall(r"^test (?!campaign::every)\w+::(\w+) \.\.\. FAILED", output.stdout, re.MULTILINE))


def without(rule: str) -> Counter[str]:
    name, old, new = RULES[rule]
    source = (SOURCES / name).read_text()
    changed, count = re.subn(r"\s*".join(map(re.escape, "".join(old.split()))), lambda _: new, source)
    if count != 1:
        sys.exit(f"{name} has the text of {rule} {count} times")
    try:
        (SOURCES / name).write_text(changed)
        return failures()
    finally:
        (SOURCES / name).write_text(source)


def main() -> bool:
    is_missed = False
    for rule in sys.argv[1:] or RULES:
        found = without(rule)
        is_missed |= not found
        print(f"{rule}: {dict(found.most_common(3)) or 'NOTHING FAILED'}", flush=True)
    return is_missed


if __name__ == "__main__":
    sys.exit(main())
