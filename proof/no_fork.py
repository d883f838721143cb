"""Intertwined nodes externalize the same value, under any map and with any number of liars.

This is rules 3 and 4 of crates/scp/src/slot/rules.rs. A node here accepts whatever it likes, so nothing rests on rounds,
certificates or the safety margin.
"""
from checker import grown
from quorums import NO, M, N, Node, Nodes, Q, V, Value, W, all_honest_in, honest, member
from z3 import And, BoolSort, Consts, Exists, ForAll, Function, If, Implies, Not, Or

is_slice_of = Function("is_slice_of", Nodes, Node, BoolSort())
STATE = {
    "accepted": ([Node, Value], NO),
    "externalized": ([Node, Value], NO),
    # For the proof only: the node was in a quorum on which somebody externalized the value.
    "backs": ([Node, Value], NO),
}


def assumptions(_):
    return []


def in_controls():
    """A control must fork nodes that are certainly intertwined. So some honest node is in every quorum: each node's
    slices hold either that node, or one whose slices all do."""
    hub, spoke = Consts("hub spoke", Node)
    needed = lambda it: If(Or(it == hub, it == spoke), hub, spoke)
    return [honest(hub), honest(spoke), ForAll([Q, N], Implies(is_slice_of(Q, N), member(needed(N), Q)))]


def steps(x, pick, keeps):
    node, value, nodes = pick("node", Node), pick("value", Value), pick("nodes", Nodes)
    # A member that has sealed the value needs no slice here, since it found a quorum of its own.
    has_a_slice = lambda it: Or(x.externalized(it, value), is_slice_of(nodes, it), keeps("a slice for every member", False, it != node))
    is_quorum = all_honest_in(nodes, lambda it: And(x.accepted(it, value), has_a_slice(it)))
    return {
        "accept": (
            And(honest(node), keeps("one acceptance", ForAll([V], Not(x.accepted(node, V))))),
            dict(accepted=grown(x.accepted, node, value))),
        "externalize": (
            And(honest(node), member(node, nodes), keeps("a quorum of its own", is_quorum, x.accepted(node, value))),
            dict(externalized=grown(x.externalized, node, value),
                 backs=lambda it, what: Or(x.backs(it, what), And(honest(it), member(it, nodes), what == value)))),
    }


def is_quorum_with_liars(contains):
    """Each of these nodes has a slice among them and the liars. A liar can claim any slices, so it needs none."""
    return ForAll([N], Implies(contains(N), Exists([Q], And(is_slice_of(Q, N), all_honest_in(Q, contains)))))


def invariant(x):
    return [
        ForAll([N, V, W], Implies(And(x.accepted(N, V), x.accepted(N, W)), V == W)),
        ForAll([N, V], Implies(x.externalized(N, V), x.backs(N, V))),
        ForAll([N, V], Implies(x.backs(N, V), And(honest(N), x.accepted(N, V)))),
        ForAll([V], is_quorum_with_liars(lambda it: x.backs(it, V))),
    ]


def promises(x):
    """Nodes are intertwined if any quorum of one shares an honest node with any quorum of the other. So where two nodes
    disagree, we must be able to show two quorums that do not."""
    (one, other), (ours, theirs) = Consts("one other", Node), Consts("ours theirs", Value)
    disagree = And(x.externalized(one, ours), x.externalized(other, theirs), ours != theirs)
    has_quorum = lambda node, value: And(x.backs(node, value), is_quorum_with_liars(lambda it: x.backs(it, value)))
    are_apart = Not(Exists([M], And(x.backs(M, ours), x.backs(M, theirs))))
    return {"only nodes that are not intertwined disagree":
            Implies(disagree, And(has_quorum(one, ours), has_quorum(other, theirs), are_apart))}


CONTROLS = {
    "one acceptance": "accept, accept, externalize, externalize",
    "a quorum of its own": "accept, accept, externalize, externalize",
    "a slice for every member": "accept, accept, accept, externalize, externalize",
}
