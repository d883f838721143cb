"""A map with room for rollbacks forks nothing, though some honest nodes forget what they accepted and never find out.

That is a machine which is put back whole, or one whose amnesia is overridden. The two checks are those of
crates/ledger/src/trust/edit_safety.rs. The promise also covers the nodes that forget: a client may have been told of a
ledger that such a node closed before.
"""
from checker import grown
from quorums import NO, N, Node, Nodes, P, Q, V, Value, W, all_honest_in, honest, member
from z3 import And, BoolSort, Consts, Exists, ForAll, Function, Implies, Int, IntSort, Not

SAFETY, ROLLBACK = Int("safety_margin"), Int("rollback_margin")
may_be_put_back = Function("may_be_put_back", Node, BoolSort())
# Every `Nodes` is a quorum. Of the firms that two share: how many there are, how many lie, and how many are put back.
shared, lying, put_back = (Function(name, Nodes, Nodes, IntSort()) for name in ("shared", "lying", "put_back"))

STATE = {
    "accepted": ([Node, Value], NO),
    # Neither can be taken back: peers hold the signature, and clients the answer.
    "ever_accepted": ([Node, Value], NO),
    "externalized": ([Node, Value], NO),
}


def assumptions(keeps):
    share_a_node_that_remembers = Exists([N], And(member(N, Q), member(N, P), honest(N), Not(may_be_put_back(N))))
    with_room = shared(Q, P) > SAFETY + ROLLBACK
    without_room = shared(Q, P) > SAFETY
    return [
        ForAll([Q, P], Implies(Q != P, keeps("room in every overlap of quorums", with_room, without_room))),
        ForAll([Q, P], Implies(Q == P, keeps("room in each quorum by itself", with_room, without_room))),
        ForAll([Q, P], And(lying(Q, P) <= SAFETY, put_back(Q, P) <= ROLLBACK)),
        # Counting. A control must also have an honest node in each overlap, or liars alone could fork it.
        ForAll([Q, P], Implies(shared(Q, P) > lying(Q, P) + put_back(Q, P), share_a_node_that_remembers)),
        ForAll([Q, P], Implies(shared(Q, P) > lying(Q, P), Exists([N], And(member(N, Q), member(N, P), honest(N))))),
    ]


def in_controls():
    return [SAFETY == 1, ROLLBACK == 1]


def steps(x, pick, _):
    node, value, quorum = pick("node", Node), pick("value", Value), pick("quorum", Nodes)
    return {
        "accept": (
            And(honest(node), ForAll([V], Not(x.accepted(node, V)))),
            dict(accepted=grown(x.accepted, node, value), ever_accepted=grown(x.ever_accepted, node, value))),
        "put back": (may_be_put_back(node), dict(accepted=lambda it, what: And(x.accepted(it, what), it != node))),
        "externalize": (
            And(honest(node), all_honest_in(quorum, lambda it: x.ever_accepted(it, value))),
            dict(externalized=grown(x.externalized, node, value))),
    }


def invariant(x):
    return [
        ForAll([N, V], Implies(Not(may_be_put_back(N)), x.accepted(N, V) == x.ever_accepted(N, V))),
        ForAll([N, V, W], Implies(And(x.accepted(N, V), x.accepted(N, W)), V == W)),
        ForAll([N, V], Implies(x.externalized(N, V), Exists([Q], all_honest_in(Q, lambda it: x.ever_accepted(it, V))))),
    ]


def promises(x):
    (one, other), (v, w) = Consts("one other", Node), Consts("v w", Value)
    return {"all nodes externalize the same value": Implies(And(x.externalized(one, v), x.externalized(other, w)), v == w)}


CONTROLS = {
    "room in every overlap of quorums": "accept, accept, externalize, put back, accept, accept, externalize",
    "room in each quorum by itself": "accept, externalize, put back, accept, externalize",
}
