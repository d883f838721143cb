"""A reader that takes a header on a quorum's seals and early seals takes one that every node will close.

A header stands for a value in each slot up to its own, and is *true* if applying those gives it. Anyone can make up one that is
not. A validator seals a header early once it has closed or accepted each of its values, and has worked it out. A seal is the
case in which it has closed them all, so one step covers both.

The first promise needs only one honest node in each quorum. It gives what `externalize` asks for in the other models, slot by
slot, so a reader is as safe as a node under rollbacks and restarts too. window.py gives all those slots one map.
"""
from checker import grown
from quorums import NO, N, Node, Nodes, P, Q, V, Value, W, all_honest_in, honest, share_an_honest_node
from z3 import And, BoolSort, Const, DeclareSort, Exists, ForAll, Function, Implies, Int, IntSort, Not, Or

Header = DeclareSort("Header")
H, S = Const("H", Header), Int("S")
sequence = Function("sequence", Header, IntSort())
value_in = Function("value_in", Header, IntSort(), Value)
is_true = Function("is_true", Header, BoolSort())

# Every `Nodes` is a quorum.
STATE = {
    "accepted": ([Node, IntSort(), Value], NO),
    "closed": ([Node, IntSort(), Value], NO),
    "signed": ([Node, Header], NO),
    "believed": ([Header], NO),
}


def assumptions(keeps):
    return [ForAll([Q, P], keeps("quorums that meet", share_an_honest_node(Q, P), share_an_honest_node(Q, Q)))]


def in_controls():
    return [ForAll([H], And(1 <= sequence(H), sequence(H) <= 2))]


def in_each_slot(header, claim):
    return ForAll([S], Implies(And(1 <= S, S <= sequence(header)), claim(S, value_in(header, S))))


def stands_by(x, node):
    return lambda slot, value: Or(x.closed(node, slot, value), x.accepted(node, slot, value))


def is_decided(x):
    return lambda slot, value: Exists([Q], all_honest_in(Q, lambda it: x.accepted(it, slot, value)))


def steps(x, pick, keeps):
    node, slot, value = pick("node", Node), pick("slot", IntSort()), pick("value", Value)
    header, quorum = pick("header", Header), pick("quorum", Nodes)
    last = sequence(header)
    return {
        "accept": (
            And(honest(node), keeps("one acceptance in a slot", ForAll([V], Not(x.accepted(node, slot, V))))),
            dict(accepted=grown(x.accepted, node, slot, value))),
        # In the slot, or by a replay. The node need not have accepted the value itself.
        "close": (all_honest_in(quorum, lambda it: x.accepted(it, slot, value)), dict(closed=grown(x.closed, node, slot, value))),
        "sign": (
            And(
                honest(node),
                keeps("a signer works the header out for itself", is_true(header)),
                keeps(
                    "an acceptance in every slot since the tip",
                    in_each_slot(header, stands_by(x, node)),
                    x.accepted(node, last, value_in(header, last)))),
            dict(signed=grown(x.signed, node, header))),
        "believe": (
            keeps(
                "signatures on the header, and not acceptances beside a bare one",
                all_honest_in(quorum, lambda it: x.signed(it, header)),
                all_honest_in(quorum, lambda it: in_each_slot(header, stands_by(x, it)))),
            dict(believed=grown(x.believed, header))),
    }


def invariant(x):
    return [
        ForAll([N, S, V, W], Implies(And(x.accepted(N, S, V), x.accepted(N, S, W)), V == W)),
        ForAll([N, S, V], Implies(x.closed(N, S, V), is_decided(x)(S, V))),
        ForAll([N, H], Implies(x.signed(N, H), And(is_true(H), in_each_slot(H, stands_by(x, N))))),
        ForAll([H], Implies(x.believed(H), And(is_true(H), in_each_slot(H, is_decided(x))))),
    ]


def promises(x):
    header, closer, slot, value = Const("header", Header), Const("closer", Node), Int("slot"), Const("value", Value)
    covers_slot = And(x.believed(header), 1 <= slot, slot <= sequence(header))
    return {
        "a believed header is true, and a quorum has accepted each of its values": And(
            Implies(x.believed(header), is_true(header)),
            Implies(covers_slot, is_decided(x)(slot, value_in(header, slot)))),
        "no node closes another ledger": Implies(And(covers_slot, x.closed(closer, slot, value)), value == value_in(header, slot)),
    }


CONTROLS = {
    "quorums that meet": "accept, sign, believe, accept, close",
    "one acceptance in a slot": "accept, sign, believe, accept, close",
    "a signer works the header out for itself": "accept, sign, believe",
    "an acceptance in every slot since the tip": "accept, sign, believe",
    "signatures on the header, and not acceptances beside a bare one": "accept, believe",
}
