"""A node that has forgotten its acceptance may count itself in a slot, once a whole quorum has sealed the value.

Behind its fence a node signs nothing. If it needs a node that needs it, neither could close a ledger. So it closes without
signing, and its seal then counts as its acceptance. That seal may be for another value than the one that it has forgotten.
"""
from checker import grown
from quorums import NO, N, Node, Nodes, P, Q, V, Value, W, all_honest_in, honest, member, share_an_honest_node
from z3 import And, Consts, Exists, ForAll, Implies, Not, Or

STATE = {
    # Whether or not the node remembers it. fence.py shows that it signs no second one.
    "accepted": ([Node, Value], NO),
    "sealed": ([Node, Value], NO),
}


def assumptions(_):
    return [ForAll([Q, P], share_an_honest_node(Q, P))]


def steps(x, pick, keeps):
    node, value, quorum, sealers = pick("node", Node), pick("value", Value), pick("quorum", Nodes), pick("sealers", Nodes)

    def agrees(it):
        return Or(x.accepted(it, value), x.sealed(it, value))

    seals = dict(sealed=grown(x.sealed, node, value))
    return {
        "accept": (And(honest(node), ForAll([V], Not(x.accepted(node, V)))), dict(accepted=grown(x.accepted, node, value))),
        "close": (And(honest(node), all_honest_in(quorum, agrees)), seals),
        "close in silence": (
            And(
                honest(node), member(node, quorum), all_honest_in(quorum, lambda it: Or(it == node, agrees(it))),
                keeps("a whole quorum's seals", all_honest_in(sealers, lambda it: x.sealed(it, value)))),
            seals),
    }


def invariant(x):
    return [
        ForAll([N, V, W], Implies(And(x.accepted(N, V), x.accepted(N, W)), V == W)),
        ForAll([N, V], Implies(x.sealed(N, V), Exists([Q], all_honest_in(Q, lambda it: x.accepted(it, V))))),
    ]


def promises(x):
    (one, other), (v, w) = Consts("one other", Node), Consts("v w", Value)
    return {"all nodes seal the same value": Implies(And(x.sealed(one, v), x.sealed(other, w)), v == w)}


CONTROLS = {"a whole quorum's seals": "accept, close, close in silence"}
