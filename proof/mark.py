"""A node whose journal has lost a statement that left it has amnesia, and no power cut gives it amnesia.

This is crates/store/src/journal. It supplies what fence.py assumes: that a node knows when it has lost its journal.
A journal is known by the last write that it holds. Writes get rising numbers, and each names the one before it.
"""
from checker import grown
from quorums import NO, YES, ZERO
from z3 import And, ForAll, If, Implies, Int, IntSort, Not, Or

V, W = Int("V"), Int("W")
LOST = -1

STATE = {
    # On the disks: the journal's last write, and the write that the mark names.
    "journal": ([], ZERO),
    "mark": ([], ZERO),
    "is_down": ([], NO),
    # Whether the journal that ends in the first write holds the second too.
    "follows": ([IntSort(), IntSort()], NO),
    "newest": ([], ZERO),
    # The rest is for the proof only. The writes whose statements have left since the node last found that it had amnesia:
    "has_left": ([IntSort()], NO),
    "was_damaged": ([], NO),
    "has_false_alarm": ([], NO),
}


def holds(x, journal, write):
    return Or(write == journal, x.follows(journal, write))


def assumptions(_):
    return []


def steps(x, pick, keeps):
    other, new, is_up = pick("write", IntSort()), x.newest() + 1, Not(x.is_down())
    is_marked = And(x.mark() != LOST, holds(x, x.journal(), x.mark()))
    is_trusted = Or(is_marked, And(x.mark() == LOST, Not(keeps("amnesia for a lost mark", YES, NO))))
    down = dict(is_down=lambda: YES)
    damaged = dict(down, was_damaged=lambda: YES)
    return {
        "write": (is_up, dict(
            journal=lambda: new, newest=lambda: new,
            follows=lambda it, write: If(it == new, holds(x, x.journal(), write), x.follows(it, write)))),
        "mark": (is_up, dict(mark=lambda: keeps("marking only what is synced", x.journal(), new))),
        "send": (And(is_up, keeps("marking before anything leaves", x.mark() == x.journal())),
                 dict(has_left=grown(x.has_left, x.journal()))),
        # A write that was torn never happened, whether to the journal or to the mark.
        "lose power": (YES, down),
        # Any journal that there ever was: one whose end has rotted, or one from a backup of any age.
        "put back the journal": (And(0 <= other, other <= x.newest()), dict(
            damaged, journal=lambda: other, mark=lambda: keeps("a mark that no backup covers", x.mark(), other))),
        "lose the mark": (YES, dict(damaged, mark=lambda: LOST + ZERO)),
        "start": (And(x.is_down(), keeps("comparing the journal with the mark", is_trusted)), dict(is_down=lambda: NO)),
        # From here on, fence.py answers for all that left before.
        "start with amnesia": (And(x.is_down(), Not(is_trusted)), dict(
            is_down=lambda: NO, journal=lambda: new, mark=lambda: new, newest=lambda: new, has_left=lambda _: NO,
            follows=lambda it, write: And(it != new, x.follows(it, write)),
            has_false_alarm=lambda: Or(x.has_false_alarm(), Not(x.was_damaged())))),
    }


def invariant(x):
    U = Int("U")
    is_marked = And(x.mark() != LOST, holds(x, x.journal(), x.mark()))
    return [
        And(0 <= x.journal(), x.journal() <= x.newest(), LOST <= x.mark(), x.mark() <= x.newest(), Not(x.has_false_alarm())),
        ForAll([V, W], Implies(x.follows(V, W), And(0 <= W, W < V, V <= x.newest()))),
        ForAll([U, V, W], Implies(And(x.follows(U, V), x.follows(V, W)), x.follows(U, W))),
        ForAll([W], Implies(And(x.has_left(W), x.mark() != LOST), holds(x, x.mark(), W))),
        Implies(Or(Not(x.is_down()), Not(x.was_damaged())), is_marked),
    ]


def promises(x):
    return {
        "a running node remembers all that has left it":
            Or(x.is_down(), ForAll([W], Implies(x.has_left(W), holds(x, x.journal(), W)))),
        "no power cut gives amnesia": Not(x.has_false_alarm()),
    }


CONTROLS = {
    "comparing the journal with the mark": "write, mark, send, put back the journal, start",
    "marking before anything leaves": "write, send, put back the journal, start",
    "marking only what is synced": "mark, lose power, start with amnesia",
    "amnesia for a lost mark": "write, mark, send, put back the journal, lose the mark, start",
    # This run is the case that no protocol can close: see "A node has an old disk" in docs/safety.md.
    "a mark that no backup covers": "write, mark, send, put back the journal, start",
}
