"""All nodes run a slot under the same trust map, though each opens it at another tip.

A node uses the map that is in force after its tip, for every slot that it has open. This is `State::last_open_slot`, and
the choice of the ledger that enacts an edit. Nodes apply the same ledgers, so one chain stands for them all.
"""
from checker import changed
from quorums import YES, ZERO
from z3 import And, BoolSort, ForAll, If, Implies, Int, Ints, IntSort, Or

WINDOW = Int("window")
S, T = Ints("S T")

STATE = {
    "top": ([], ZERO),
    # After each ledger: the number of the map in force, the ledger that will enact an edit or 0, and the last open slot.
    "map": ([IntSort()], ZERO),
    "enacting": ([IntSort()], ZERO),
    "last_open": ([IntSort()], WINDOW),
}


def assumptions(_):
    return [WINDOW >= 1]


def steps(x, pick, keeps):
    top, ledger = x.top(), x.top() + 1
    delay = keeps("an edit that waits for the slots already open", WINDOW - 1, If(WINDOW > 1, WINDOW - 2, 0))
    is_endorsed = And(x.enacting(top) == 0, pick("is endorsed", BoolSort()))
    enacting = If(is_endorsed, ledger + delay, x.enacting(top))
    is_pending = enacting > ledger
    last_open = If(is_pending, keeps("no slot open beyond the enacting ledger", enacting, ledger + WINDOW), ledger + WINDOW)
    return {
        "apply": (YES, dict(
            top=lambda: ledger,
            map=changed(x.map, ledger, to=x.map(top) + If(enacting == ledger, 1, 0)),
            enacting=changed(x.enacting, ledger, to=If(is_pending, enacting, 0)),
            last_open=changed(x.last_open, ledger, to=last_open))),
    }


def is_open(x, slot, tip):
    return And(0 <= tip, tip <= x.top(), tip < slot, slot <= x.last_open(tip))


def invariant(x):
    top = x.top()
    enacting = x.enacting(top)
    return [
        And(top >= 0, Or(enacting == 0, And(top < enacting, enacting < top + WINDOW))),
        x.last_open(top) == If(enacting == 0, top + WINDOW, enacting),
        ForAll([S, T], Implies(is_open(x, S, T), And(S <= x.last_open(top), x.map(T) == x.map(If(S <= top, S - 1, top))))),
    ]


def promises(x):
    slot, ours, theirs = Ints("slot ours theirs")
    return {"a slot has one map": Implies(And(is_open(x, slot, ours), is_open(x, slot, theirs)), x.map(ours) == x.map(theirs))}


CONTROLS = {
    "an edit that waits for the slots already open": "apply, apply",
    "no slot open beyond the enacting ledger": "apply, apply",
}
