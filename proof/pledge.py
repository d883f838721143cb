"""A node may accept a value in a slot far past its window, by a pledge, once a whole quorum has sealed that value.

This is crates/replica/src/consensus/pledges.rs, for one slot. A pledge is an acceptance, and the journal holds the node to it, so
no_fork.py covers it for any number of liars. What is new is that the fence is not reckoned from pledges. So here a node may
forget a pledge at any time and go on as if it had made none, while its peers still count it.
"""
from checker import grown
from quorums import NO, N, Node, Nodes, P, Q, V, Value, W, all_honest_in, honest, share_an_honest_node
from z3 import And, Consts, Exists, ForAll, Implies, Or

STATE = {
    # By a statement. fence.py shows that a node signs no second one.
    "accepted": ([Node, Value], NO),
    # Nothing below reads a node's own pledges, which is as if it forgot them at once.
    "pledged": ([Node, Value], NO),
    "sealed": ([Node, Value], NO),
}


def assumptions(keeps):
    return [ForAll([Q, P], keeps("quorums that meet", share_an_honest_node(Q, P), share_an_honest_node(Q, Q)))]


def steps(x, pick, keeps):
    node, value, quorum = pick("node", Node), pick("value", Value), pick("quorum", Nodes)
    is_sealed = keeps("a whole quorum's seals", all_honest_in(quorum, lambda it: x.sealed(it, value)))
    return {
        "accept": (
            And(honest(node), ForAll([V], Implies(x.accepted(node, V), V == value))),
            dict(accepted=grown(x.accepted, node, value))),
        "pledge": (And(honest(node), is_sealed), dict(pledged=grown(x.pledged, node, value))),
        "close": (
            And(honest(node), all_honest_in(quorum, lambda it: Or(x.accepted(it, value), x.pledged(it, value), x.sealed(it, value)))),
            dict(sealed=grown(x.sealed, node, value))),
    }


def invariant(x):
    return [
        ForAll([N, V, W], Implies(And(x.accepted(N, V), x.accepted(N, W)), V == W)),
        ForAll([N, V], Implies(Or(x.sealed(N, V), x.pledged(N, V)), Exists([Q], all_honest_in(Q, lambda it: x.accepted(it, V))))),
    ]


def promises(x):
    (one, other), (v, w) = Consts("one other", Node), Consts("v w", Value)
    return {
        "all nodes seal the same value": Implies(And(x.sealed(one, v), x.sealed(other, w)), v == w),
        "a pledge is for the value that is sealed": Implies(And(x.pledged(one, v), x.sealed(other, w)), v == w),
    }


CONTROLS = {
    "a whole quorum's seals": "pledge, close, accept, close",
    "quorums that meet": "accept, close, accept, close",
}
