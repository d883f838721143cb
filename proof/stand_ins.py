"""A firm that has stalled may take a header without the seals that its quorum set asks for, and is not misled by that.

Two rules let it. A node counts the seal of a later key that a partner's admin has signed for. And a reader that is no node
takes the seals of its own firm's validators in place of that firm's set. Each still asks for a quorum of the map in hand.

The model gives the stand-ins no credit: any keys at all may be a partner's successors or the reader's own firm, and they
may lie. So it says nothing of what the quorum set protects once more firms lie than the margin.
"""
from checker import grown
from quorums import NO, N, Node, Nodes, P, Q, V, Value, W, all_honest_in, honest, share_an_honest_node
from z3 import And, Const, Exists, ForAll, Implies, Not, Or

STATE = {
    "sealed": ([Node, Value], NO),
    # By any reader.
    "believed": ([Value], NO),
}


def assumptions(_):
    # Every `Nodes` is a quorum of the map in hand. A later key is a `Node` too, and need be in none of them.
    return [ForAll([Q, P], share_an_honest_node(Q, P))]


def steps(x, pick, keeps):
    node, value, quorum = pick("node", Node), pick("value", Value), pick("quorum", Nodes)
    by_a_quorum = all_honest_in(quorum, lambda it: x.sealed(it, value))
    by_a_stand_in = Or(Not(honest(node)), x.sealed(node, value))
    believes = dict(believed=grown(x.believed, value))
    return {
        # For any value at all, since the node may have closed it under a restart, or have been misled itself.
        "seal": (And(honest(node), ForAll([V], Not(x.sealed(node, V)))), dict(sealed=grown(x.sealed, node, value))),
        "believe by the set": (by_a_quorum, believes),
        "believe by a later key": (And(by_a_stand_in, keeps("a quorum beside the later keys", by_a_quorum)), believes),
        "believe by the own firm": (And(by_a_stand_in, keeps("a quorum beside the own firm", by_a_quorum)), believes),
    }


def invariant(x):
    return [
        ForAll([N, V, W], Implies(And(x.sealed(N, V), x.sealed(N, W)), V == W)),
        ForAll([V], Implies(x.believed(V), Exists([Q], all_honest_in(Q, lambda it: x.sealed(it, V))))),
    ]


def promises(x):
    one, other = Const("one", Value), Const("other", Value)
    return {"all readers believe the same header": Implies(And(x.believed(one), x.believed(other)), one == other)}


CONTROLS = {
    "a quorum beside the later keys": "seal, believe by the set, believe by a later key",
    "a quorum beside the own firm": "seal, believe by the set, believe by the own firm",
}
