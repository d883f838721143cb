"""No honest node closes a change of the map before all the honest members of some quorum have stored its commit certificate.

Liars may withhold their seals, and that certificate is then the only proof of the change: see readers.py. This is
`awaits_certificate` in crates/scp/src/slot/rules.rs. It only delays an acceptance, so no_fork.py and no_wedge.py hold as they are.
"""
from z3 import And, Const, Exists, ForAll, Implies, Or

from checker import grown
from quorums import N, NO, Node, Nodes, P, Q, V, Value, all_honest_in, honest, member, share_an_honest_node

STATE = {
    "holds": ([Node, Value], NO),
    "accepted": ([Node, Value], NO),
    "closed": ([Node, Value], NO),
}


def assumptions(keeps):
    return [ForAll([Q, P], keeps("quorums that meet", share_an_honest_node(Q, P), share_an_honest_node(Q, Q)))]


def steps(x, pick, keeps):
    node, peer, value, quorum = pick("node", Node), pick("peer", Node), pick("value", Value), pick("quorum", Nodes)
    accepts, closes = dict(accepted=grown(x.accepted, node, value)), dict(closed=grown(x.closed, node, value))
    # `Federation::includes_an_honest_node` sees to it that one of the sealers is honest.
    has_sealed = And(keeps("an honest node's seal", honest(peer)), Implies(honest(peer), x.closed(peer, value)))
    has_accepted = And(honest(peer), x.accepted(peer, value))
    return {
        "accept with the certificate": (honest(node), dict(accepts, holds=grown(x.holds, node, value))),
        # Without the first rule this is bug 38. It also covers a pledge, which needs a whole quorum's seals.
        "take a peer's word": (And(honest(node), keeps("a seal, and not just an acceptance", has_sealed, has_accepted)), accepts),
        "close": (
            And(honest(node), keeps("a quorum's acceptances", all_honest_in(quorum, lambda it: x.accepted(it, value)))), closes),
        # With sealers that need no slice of their own, or by a replay.
        "close after an honest node": (And(honest(node), honest(peer), x.closed(peer, value)), closes),
    }


def is_safely_held(x, value):
    return Exists([Q], all_honest_in(Q, lambda it: x.holds(it, value)))


def invariant(x):
    return [
        ForAll([N, V], Implies(x.closed(N, V), is_safely_held(x, V))),
        ForAll([N, V], Implies(x.accepted(N, V), Or(x.holds(N, V), is_safely_held(x, V)))),
    ]


def promises(x):
    node, value, lasting = Const("node", Node), Const("value", Value), Const("any quorum", Nodes)
    return {
        "a quorum's honest members hold the certificate of a closed change": Implies(x.closed(node, value), is_safely_held(x, value)),
        "so every quorum has an honest node with it":
            Implies(x.closed(node, value), Exists([N], And(honest(N), member(N, lasting), x.holds(N, value)))),
    }


CONTROLS = {
    "a seal, and not just an acceptance": "accept with the certificate, take a peer's word, close",
    "an honest node's seal": "take a peer's word, close",
    "a quorum's acceptances": "close",
    "quorums that meet": "accept with the certificate, close",
}
