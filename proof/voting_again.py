"""Nodes that have lost their votes, and vote again where the map has room, fork nothing, however many do so.

The model is of one slot. A node knows when it has lost its votes, and never again says that it has accepted nothing there.
One that has yet to hear a quorum may not know, so it gives no word, which is the rule of "silence after a loss".
Those that are put back and never exposed count as liars here: the check for room allows for both of the charter's margins.
"""
from checker import changed, grown
from quorums import NO, ZERO, M, N, Node, Nodes, P, Q, V, Value, W, all_honest_in, honest, member, share_an_honest_node
from z3 import And, Const, Exists, ForAll, If, Implies, Not, Or

STATE = {
    "accepted": ([Node, Value], NO),
    "ever_accepted": ([Node, Value], NO),
    "externalized": ([Value], NO),
    # How many losses there have been, and which was each node's first, or 0.
    "losses": ([], ZERO),
    "first_loss": ([Node], ZERO),
    # The first node has had the second's word since its own last loss.
    "has_word_of": ([Node, Node], NO),
    # Only for the proof: the latest first loss among the nodes that have voted again.
    "latest": ([], ZERO),
}


def all_quorums_share(claim):
    return ForAll([Q, P], Exists([N], And(member(N, Q), member(N, P), honest(N), claim(N))))


def assumptions(_):
    return [ForAll([Q, P], share_an_honest_node(Q, P))]


def steps(x, pick, keeps):
    node, peer, value, quorum = pick("node", Node), pick("peer", Node), pick("value", Value), pick("quorum", Nodes)
    loss = x.first_loss(node)
    is_free = And(honest(node), ForAll([V], Not(x.accepted(node, V))))
    accepts = dict(accepted=grown(x.accepted, node, value), ever_accepted=grown(x.ever_accepted, node, value))
    has_room = all_quorums_share(lambda it: x.has_word_of(node, it))
    return {
        "accept": (And(is_free, loss == 0), accepts),
        "lose": (
            honest(node),
            dict(
                accepted=lambda it, what: And(x.accepted(it, what), it != node),
                has_word_of=lambda it, other: And(x.has_word_of(it, other), keeps("a fresh nonce", it != node)),
                losses=lambda: x.losses() + 1,
                first_loss=changed(x.first_loss, node, to=If(loss == 0, x.losses() + 1, loss)))),
        "respond": (keeps("silence after a loss", x.first_loss(peer) == 0), dict(has_word_of=grown(x.has_word_of, node, peer))),
        "vote again": (
            And(is_free, loss > 0, keeps("room for the suspects", has_room)),
            dict(accepts, latest=lambda: If(loss > x.latest(), loss, x.latest()))),
        "externalize": (all_honest_in(quorum, lambda it: x.ever_accepted(it, value)), dict(externalized=grown(x.externalized, value))),
    }


def invariant(x):
    def outlasted(node, loss):
        return Or(x.first_loss(node) == 0, x.first_loss(node) > loss)

    return [
        And(x.latest() >= 0, x.latest() <= x.losses()),
        ForAll([N], And(x.first_loss(N) >= 0, x.first_loss(N) <= x.losses())),
        ForAll([M, N], Implies(x.has_word_of(M, N), outlasted(N, x.first_loss(M)))),
        all_quorums_share(lambda it: outlasted(it, x.latest())),
        ForAll([N, V], Implies(x.first_loss(N) == 0, x.accepted(N, V) == x.ever_accepted(N, V))),
        ForAll([N, V, W], Implies(And(outlasted(N, x.latest()), x.ever_accepted(N, V), x.ever_accepted(N, W)), V == W)),
        ForAll([V], Implies(x.externalized(V), Exists([Q], all_honest_in(Q, lambda it: x.ever_accepted(it, V))))),
    ]


def promises(x):
    one, other = Const("one", Value), Const("other", Value)
    return {"all nodes externalize the same value": Implies(And(x.externalized(one), x.externalized(other)), one == other)}


CONTROLS = {
    "room for the suspects": "accept, externalize, lose, vote again, externalize",
    "silence after a loss": "accept, externalize, lose, respond, vote again, externalize",
    "a fresh nonce": "respond, accept, externalize, lose, vote again, externalize",
}
