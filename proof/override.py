"""An override lifts a node's silence once at most, and only for the loss after which the operator made the setting.

This is crates/replica/src/recovery/overriding.rs. Outside of that, fence.py holds. The operator may leave a setting in
place for ever, and a backup may put back any earlier state of the journal, which mark.py shows to count as a new loss.
"""
from quorums import NO, YES, ZERO
from z3 import And, BoolSort, Implies, IntSort, Not, Or

STATE: dict[str, tuple] = {
    # The slot in node.toml, or 0 for none.
    "setting": ([], ZERO),
    # The journal: whether a loss keeps the node silent, and whether it has noted the setting that is stale for that loss.
    "is_silent": ([], NO),
    "is_noted": ([], NO),
    "stale": ([], ZERO),
    # The rest is for the proof only. Whether the setting was made since the last loss, and has not acted since:
    "is_given": ([], NO),
    "has_acted_unasked": ([], NO),
}


def assumptions(_):
    return []


def steps(x, pick, keeps):
    slot, was_noted = pick("slot", IntSort()), pick("noted", BoolSort())
    is_fresh = And(x.is_noted(), x.setting() != 0, keeps("ignoring the stale setting", x.setting() != x.stale()))
    return {
        "edit the setting": (slot != x.setting(), dict(setting=lambda: slot, is_given=lambda: YES)),
        # The journal is then empty, or one from a backup that may have noted anything.
        "lose the journal": (YES, dict(
            is_silent=lambda: YES, is_given=lambda: NO, stale=lambda: slot,
            is_noted=lambda: keeps("dropping the note at every loss", NO, was_noted))),
        "note the setting": (And(x.is_silent(), Not(x.is_noted())), dict(is_noted=lambda: YES, stale=x.setting)),
        "see the setting removed": (x.setting() == 0, dict(stale=lambda: ZERO)),
        "pass the fence": (YES, dict(is_silent=lambda: NO)),
        # Damage to the log can put the tip below the fence again.
        "fall behind the fence": (YES, dict(is_silent=lambda: YES)),
        "end the loss": (Not(x.is_silent()), dict(is_noted=lambda: NO)),
        "override": (And(x.is_silent(), is_fresh), dict(
            is_silent=lambda: NO, is_given=lambda: NO, stale=lambda: keeps("noting a used setting", x.setting(), x.stale()),
            has_acted_unasked=lambda: Or(x.has_acted_unasked(), Not(x.is_given())))),
    }


def invariant(x):
    return [
        Not(x.has_acted_unasked()),
        Implies(And(x.is_noted(), x.setting() != 0, x.setting() != x.stale()), x.is_given()),
    ]


def promises(x):
    return {"an override acts once, for the loss that it was given for": Not(x.has_acted_unasked())}


CONTROLS = {
    "ignoring the stale setting": "edit the setting, lose the journal, note the setting, override",
    "dropping the note at every loss": "edit the setting, lose the journal, override",
    "noting a used setting": "lose the journal, note the setting, edit the setting, override, fall behind the fence, override",
}
