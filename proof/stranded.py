"""A node may replay a ledger that its log holds beyond a torn one, though its journal has lost the acceptance that closed it.

This is crates/replica/src/common/stranded.rs, for one slot. The log is synced before the journal, so a power cut can leave a ledger
for which the node counted an acceptance of its own that never left. Here the node may then accept any value. The code does
that only if it cannot read the ledger at the time, or did under an earlier release.
"""
from checker import grown
from quorums import NO, M, N, Node, Nodes, P, Q, V, Value, W, all_honest_in, honest, member, share_an_honest_node
from z3 import And, Consts, Exists, ForAll, Implies, Or

STATE = {
    # By a statement in the journal, or by a seal.
    "accepted": ([Node, Value], NO),
    "logged": ([Node, Value], NO),
    "sealed": ([Node, Value], NO),
}


def assumptions(_):
    return [ForAll([Q, P], share_an_honest_node(Q, P))]


def the_others_accepted(x, quorum, node, value):
    return ForAll([M], Implies(And(honest(M), member(M, quorum)), Or(M == node, x.accepted(M, value))))


def steps(x, pick, keeps):
    node, value, quorum = pick("node", Node), pick("value", Value), pick("quorum", Nodes)
    has_no_other = ForAll([V], Implies(x.accepted(node, V), V == value))
    return {
        "accept": (And(honest(node), has_no_other), dict(accepted=grown(x.accepted, node, value))),
        "log": (And(honest(node), the_others_accepted(x, quorum, node, value)), dict(logged=grown(x.logged, node, value))),
        "replay": (
            And(honest(node), x.logged(node, value), keeps("no replay against an acceptance", has_no_other)),
            dict(accepted=grown(x.accepted, node, value), sealed=grown(x.sealed, node, value))),
    }


def invariant(x):
    return [
        ForAll([N, V, W], Implies(And(x.accepted(N, V), x.accepted(N, W)), V == W)),
        ForAll([N, V], Implies(x.logged(N, V), Exists([Q], the_others_accepted(x, Q, N, V)))),
        ForAll([N, V], Implies(x.sealed(N, V), Exists([Q], all_honest_in(Q, lambda it: x.accepted(it, V))))),
    ]


def promises(x):
    (one, other), (v, w) = Consts("one other", Node), Consts("v w", Value)
    return {"all nodes seal the same value": Implies(And(x.sealed(one, v), x.sealed(other, w)), v == w)}


CONTROLS = {"no replay against an acceptance": "log, accept, log, replay, replay"}
