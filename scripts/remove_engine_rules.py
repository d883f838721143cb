"""Takes each rule out of the gateway's engine in turn, and shows which of its simulator's checks then fail (mutation testing).

    python3 scripts/remove_engine_rules.py [RULE...]

It edits the sources and puts them back, so run it in a clean checkout. It exits with 1 if no check misses some rule.
"""

import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

CRATES = Path(__file__).resolve().parent.parent / "crates"

# A file, a text that it has just once, and what takes its place. White space does not count.
RULES: dict[str, tuple[str, str, str]] = {
    "page_first": ("engine/src/engine.rs", "self.keeps.write(&mut turn);", "self.deciding.flights.launch(self.memory.head(), &mut self.out); self.keeps.write(&mut turn);"),
    "promise_before_posting": ("engine/src/engine.rs", "promise: self.to_promise(),", "promise: { self.exchanges.promised = self.to_promise(); Epoch::default() },"),
    "fence": ("engine/src/fence.rs", "if *ledger > Epoch::of(memory.head()) {", "if *ledger < Epoch::default() {"),
    "fence_by_a_later_exchange": ("engine/src/fence.rs", "self.unasked.push(new);", "self.told.push((Epoch::default(), new));"),
    "witness_after_a_loss": ("engine/src/exchanges.rs", "self.incarnation.replace(incarnation) != Some(incarnation)", "self.incarnation.replace(incarnation).is_none()"),
    "witness_after_a_start": ("engine/src/freshness.rs", "*self == Freshness::Fresh", "true"),
    "save_after_followups": ("engine/src/engine.rs", "self.out.push(Output::Posted(posting.into()));", "let step = posting.step; self.out.push(Output::Posted(posting.into())); self.out.push(Output::MaySave(step));"),
    "fill_one_incarnation": ("engine/src/engine.rs", "self.exchanges.incarnation }", "self.exchanges.incarnation.filter(|_| false) }"),
    "evict_only_what_is_readable": ("engine/src/memory.rs", "oldest.map_or(self.saved, |it| it.saved)", "oldest.map_or(self.saved, |_| self.saved)"),
    "evict_only_what_is_saved": ("engine/src/memory.rs", "&& readable >= self.aged", "&& readable >= Step(0)"),
    "numbers_wait_for_endings": ("engine/src/memory.rs", "fetch.last_ending > Epoch::of(self.head())", "fetch.last_ending < Epoch::default()"),
    "numbers_of_one_era": ("engine/src/phones.rs", ".filter(|_| era == self.era)", ".filter(|_| era <= self.era)"),
    "new_claims_reach_memory": ("engine/src/phones.rs", "claims.add((claim.customer, claim.details));", "let _ = claims;"),
    "doubt_lacked_contacts": ("engine/src/engine.rs", "self.exchanges.folder.lacked_contacts > 0", "false"),
    "doubt_unseen_contacts": ("engine/src/engine.rs", "is_known || self.followups.has_unseen_contact()", "is_known"),
    "erasure_waits_for_its_page": ("engine/src/answers.rs", "if it.step > followed {", "if false && it.step > followed {"),
    "erasure_waits_for_twins": ("engine/src/answers.rs", "it.silent_ms >= RUNNING_MS || has_erased(it)", "true || has_erased(it)"),
    "replaced_contacts_end": ("engine/src/followups.rs", "before.map(|it| ending(change.key, Some(it)))", "before.filter(|_| false).map(|it| ending(change.key, Some(it)))"),
    "endings_are_sent_again": ("engine/src/followups.rs", "has_ended && (is_committed || sent.endings.is_empty())", "has_ended || is_committed"),
    "void_records_are_decided_again": ("engine/src/answers.rs", "ended.may_be_void && answer.is_none()", "false"),
    "twins_share_blocks": ("engine/src/blocks.rs", "owed.owe(new.clone());", "let _ = new;"),
    "blocks_are_forgiven": ("engine/src/blocks.rs", "self.shared.iter().filter(|it| !owed.contains(it))", "self.shared.iter().filter(|it| false && !owed.contains(it))"),
    "twins_name_each_others_appends": ("engine/src/flights.rs", "!self.names.contains_key(&ShortId::of(&flight.id))", "false"),
    "take_over_appends": ("engine/src/flights.rs", "!runs(open.shared.author) ||", ""),
    "take_over_overdue_appends": ("engine/src/flights.rs", "now_ms >= open.since_ms + OVERDUE_MS", "now_ms == 0"),
    "take_over_offers": ("engine/src/flights.rs", "take_if(|it| !runs(*it))", "take_if(|_| false)"),
    "stop_on_another_chain": ("engine/src/ledgers.rs", "&& self.epoch() > promised", "&& false"),
    "flights_are_deleted_for_sure": ("engine/src/flights.rs", "self.old.clone()", "std::mem::take(&mut self.old)"),
    "reserve_the_turn": ("pages/src/log.rs", "request.wants_turn || request.turn.is_some()", "false"),
    "put_pages_back": ("pages/src/log.rs", "Vec::from_iter(found.only_in_folder).chunks(most)", "{ has_changed = false; Vec::new() }.chunks(most)"),
    "put_keys_back": ("pages/src/log.rs", ".key(it).cloned()", ".key(it).cloned().filter(|_| false)"),
    "parents_first": ("pages/src/log.rs", "page.lineage.parents.is_subset(&known) &&", ""),
    "go_on_past_a_hole": ("pages/src/log.rs", "&& !has_changed {", "&& !has_changed && false {"),
    "pages_are_tagged": ("pages/src/page.rs", "(secret.tag(body) == Hash(*tag))", "(secret.tag(body) == Hash(*tag) || true)"),
    "keys_prove_themselves": ("pages/src/key.rs", "KEY_ID.hash(&secret.0)", "KEY_ID.hash(&secret.0[1..])"),
    "endings_destroy_keys": ("pages/src/locker.rs", "self.held.retain(|it| !scope.ends(&it.key.lock));", ""),
    "ended_keys_are_refused": ("pages/src/locker.rs", "self.end_of(&key.lock).is_none() &&", ""),
    "erasures_spare_later_keys": ("pages/src/key.rs", "lock.made < self.at &&", ""),
    "late_items_are_erased": ("pages/src/writing.rs", "if locker.end_of(&lock).is_some() {", "if false {"),
    "no_key_spans_an_unseen_erasure": ("pages/src/writing.rs", "made.max(it.lock.made) <= self.posted", "true"),
}  # fmt: skip


def failures() -> Counter[str]:
    """Counts the campaign's seeds by the promise that broke, and names the other tests that fail."""
    command = ["cargo", "test", "--release", "--package=trellis-engine", "--test=sim"]
    output = subprocess.run(command, capture_output=True, text=True, check=False)
    if "test result" not in output.stdout:
        sys.exit(output.stderr)
    broken = re.findall(r"^seed \d+: (?:assertion .*? failed: )?([^:\n]+)", output.stdout, re.MULTILINE)
    return Counter(broken + re.findall(r"^test (?!campaign)\w+::(\w+) \.\.\. FAILED", output.stdout, re.MULTILINE))


def without(rule: str) -> Counter[str]:
    name, old, new = RULES[rule]
    source = (CRATES / name).read_text()
    changed, count = re.subn(r"\s*".join(map(re.escape, "".join(old.split()))), lambda _: new, source)
    if count != 1:
        sys.exit(f"{name} has the text of {rule} {count} times")
    try:
        (CRATES / name).write_text(changed)
        return failures()
    finally:
        (CRATES / name).write_text(source)


def main() -> bool:
    is_missed = False
    for rule in sys.argv[1:] or RULES:
        found = without(rule)
        is_missed |= not found
        print(f"{rule}: {dict(found.most_common(3)) or 'NOTHING FAILED'}", flush=True)
    return is_missed


if __name__ == "__main__":
    sys.exit(main())
