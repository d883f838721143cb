"""A proved restart forks nothing, whoever installs it and whenever the missing firms come back.

A node that has installed a restart takes its survivors as a quorum, in the slots that were already open. The two checks
are those of `trellis recover`. They also give no_wedge.py its assumption, with the survivors among the quorums.
"""
from checker import grown
from quorums import NO, N, Node, Nodes, P, Q, V, Value, W, all_honest_in, honest, share_an_honest_node
from z3 import And, BoolSort, Consts, Exists, ForAll, Function, Implies, Int, IntSort, Not, Or

# Every `Nodes` is either a quorum of the old map or the survivors of a restart.
is_old = Function("is_old", Nodes, BoolSort())
# Of the firms that most firms trust: how many there are, how many survive a restart, and how many survive both of two.
FIRMS, MARGIN = Int("firms"), Int("margin")
firms_in = Function("firms_in", Nodes, IntSort())
firms_in_both = Function("firms_in_both", Nodes, Nodes, IntSort())

STATE = {
    "accepted": ([Node, Value], NO),
    "installed": ([Node, Nodes], NO),
    "externalized": ([Node, Value], NO),
    # For the proof only: what it has accepted, even if its journal no longer says so.
    "ever_accepted": ([Node, Value], NO),
}


def assumptions(keeps):
    meet = share_an_honest_node(Q, P)
    size = 2 * firms_in(Q)
    is_large = keeps("survivors of more than (firms + margin) / 2", size > FIRMS + MARGIN, size >= FIRMS + MARGIN)
    return [
        ForAll([Q, P], Implies(And(is_old(Q), is_old(P)), meet)),
        ForAll([Q, P], Implies(And(is_old(Q), Not(is_old(P))), keeps("survivors that meet every old quorum", meet))),
        ForAll([Q], Implies(Not(is_old(Q)), is_large)),
        # Counting: two sets of firms overlap in what they have too many, and no more firms lie than the margin.
        ForAll([Q, P], firms_in_both(Q, P) >= firms_in(Q) + firms_in(P) - FIRMS),
        ForAll([Q, P], Implies(firms_in_both(Q, P) > MARGIN, meet)),
    ]


def in_controls():
    return [MARGIN >= 0, ForAll([Q], And(share_an_honest_node(Q, Q), MARGIN < firms_in(Q), firms_in(Q) <= FIRMS))]


def steps(x, pick, keeps):
    node, value, quorum = pick("node", Node), pick("value", Value), pick("quorum", Nodes)
    return {
        "accept": (
            And(honest(node), ForAll([V], Not(x.accepted(node, V)))),
            dict(accepted=grown(x.accepted, node, value), ever_accepted=grown(x.ever_accepted, node, value))),
        "install": (Not(is_old(quorum)), dict(
            installed=grown(x.installed, node, quorum),
            accepted=lambda it, what: And(x.accepted(it, what), keeps("going on from the journal", True, it != node)))),
        "externalize": (
            And(Or(is_old(quorum), x.installed(node, quorum)), all_honest_in(quorum, lambda it: x.ever_accepted(it, value))),
            dict(externalized=grown(x.externalized, node, value))),
    }


def invariant(x):
    return [
        ForAll([N, V], x.accepted(N, V) == x.ever_accepted(N, V)),
        ForAll([N, V, W], Implies(And(x.accepted(N, V), x.accepted(N, W)), V == W)),
        ForAll([N, V], Implies(x.externalized(N, V), Exists([Q], all_honest_in(Q, lambda it: x.accepted(it, V))))),
    ]


def promises(x):
    (one, other), (v, w) = Consts("one other", Node), Consts("v w", Value)
    return {"all nodes externalize the same value": Implies(And(x.externalized(one, v), x.externalized(other, w)), v == w)}


CONTROLS = {
    "survivors that meet every old quorum": "accept, externalize, install, accept, externalize",
    "survivors of more than (firms + margin) / 2": "install, accept, externalize, install, accept, externalize",
    "going on from the journal": "accept, externalize, install, accept, externalize",
}
