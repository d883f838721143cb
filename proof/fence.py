"""A node that has lost its journal never signs in a slot in which it has forgotten a statement.

So the other proofs may treat it as if it had kept its journal. This is crates/replica/src/recovery/handshake.rs, with
`VoteJournal::height`. Any number of nodes may lose their journals, any number of times, and the map may change meanwhile.
"""
from checker import changed, grown
from quorums import NO, YES, ZERO, M, N, Node, Nodes, P, Q, all_honest_in, honest, member, share_an_honest_node
from z3 import And, Const, ForAll, Function, If, Implies, Int, Ints, IntSort, Not, Or

WINDOW = Int("window")
S, T = Ints("S T")
# Maps are numbered in order. window.py shows that all nodes run a slot under the same one.
map_of_slot = Function("map_of_slot", IntSort(), IntSort())
map_of_quorum = Function("map_of_quorum", Nodes, IntSort())
# The quorum on whose acceptance a ledger is first closed.
behind = Function("behind", IntSort(), Nodes)

STATE = {
    "tip": ([Node], ZERO),
    # The journal: whether it is known to be incomplete, its fence, and the highest slot in which it has an acceptance.
    "has_amnesia": ([Node], NO),
    "fence": ([Node], ZERO),
    "remembered": ([Node], ZERO),
    # Whether the first node has a response from the second, and with what height.
    "has_response": ([Node, Node], NO),
    "response": ([Node, Node], ZERO),
    # The rest is for the proof only. The last ledger that anyone has closed, now and when the node last lost its journal:
    "top": ([], ZERO),
    "top_at_loss": ([Node], ZERO),
    # The highest slot in which it has ever accepted, has ever signed, and has signed something that it forgot.
    "accepted": ([Node], ZERO),
    "signed": ([Node], ZERO),
    "forgotten": ([Node], ZERO),
    "has_signed_again": ([], NO),
}


def larger(a, b):
    return If(a > b, a, b)


def assumptions(_):
    return [
        WINDOW >= 1,
        ForAll([S, T], Implies(S <= T, map_of_slot(S) <= map_of_slot(T))),
        # Quorums of different maps may have nobody in common.
        ForAll([Q, P], Implies(map_of_quorum(Q) == map_of_quorum(P), share_an_honest_node(Q, P))),
    ]


def steps(x, pick, keeps):
    node, peer, quorum = pick("node", Node), pick("peer", Node), pick("quorum", Nodes)
    slot, height = pick("slot", IntSort()), pick("height", IntSort())
    tip, next_slot = x.tip(node), x.top() + 1
    raised = lambda part: changed(part, node, to=larger(part(node), slot))

    may_sign = And(honest(node), keeps("silence during amnesia", Not(x.has_amnesia(node))), tip < slot,
                   keeps("silence up to the fence", slot > x.fence(node)),
                   keeps("signing only in the window", slot <= tip + WINDOW))
    signs = dict(signed=raised(x.signed), has_signed_again=lambda: If(slot <= x.forgotten(node), YES, x.has_signed_again()))

    peers_height = larger(x.tip(peer), keeps("a height that counts acceptances", x.remembered(peer), ZERO))
    is_sure = And(keeps("no height during amnesia", Not(x.has_amnesia(peer))),
                  keeps("no height below one's own fence", peers_height >= x.fence(peer)))
    has_responded = all_honest_in(quorum, lambda it: And(x.has_response(node, it), x.response(node, it) <= height))
    current_map = map_of_slot(tip + 1)
    # A quorum of this map knows nothing of slots that ran under an earlier one.
    base = If(keeps("the tip for a height under an older map", map_of_slot(height) == current_map), height, tip)
    return {
        "vote": (may_sign, signs),
        "accept": (may_sign, dict(signs, accepted=raised(x.accepted), remembered=raised(x.remembered))),
        "close": (
            And(map_of_quorum(behind(next_slot)) == map_of_slot(next_slot),
                all_honest_in(behind(next_slot), lambda it: x.accepted(it) >= next_slot)),
            dict(top=lambda: next_slot)),
        # A log may also be cut short or lost, so the tip can move either way.
        "move the tip": (And(0 <= slot, slot <= x.top()), dict(tip=changed(x.tip, node, to=slot))),
        "lose the journal": (honest(node), dict(
            has_amnesia=changed(x.has_amnesia, node, to=YES),
            fence=changed(x.fence, node, to=ZERO),
            remembered=changed(x.remembered, node, to=ZERO),
            has_response=lambda it, other: And(x.has_response(it, other), keeps("a fresh nonce", it != node)),
            top_at_loss=changed(x.top_at_loss, node, to=x.top()),
            forgotten=changed(x.forgotten, node, to=x.signed(node)))),
        "respond": (
            And(honest(peer), is_sure),
            dict(has_response=grown(x.has_response, node, peer), response=changed(x.response, node, peer, to=peers_height))),
        "set the fence": (
            And(honest(node), x.has_amnesia(node), 0 <= height, keeps("catching up to the height first", height <= tip),
                keeps("a quorum of the current map", map_of_quorum(quorum) == current_map),
                keeps("a whole quorum's responses", has_responded)),
            dict(has_amnesia=changed(x.has_amnesia, node, to=NO),
                 fence=changed(x.fence, node, to=base + keeps("a fence a window above the height", WINDOW, WINDOW - 1)))),
    }


def invariant(x):
    was_behind = lambda node, last: And(1 <= S, S <= last, honest(node), member(node, behind(S)))
    return [
        And(x.top() >= 0, Not(x.has_signed_again())),
        ForAll([N], And(0 <= x.tip(N), x.tip(N) <= x.top(), x.top_at_loss(N) <= x.top())),
        ForAll([N], And(x.accepted(N) <= x.signed(N), x.signed(N) <= x.top() + WINDOW)),
        ForAll([N], x.forgotten(N) <= x.top_at_loss(N) + WINDOW),
        ForAll([N], If(x.has_amnesia(N), x.signed(N) <= x.forgotten(N),
                       And(x.forgotten(N) <= x.fence(N), x.accepted(N) <= larger(x.remembered(N), x.fence(N))))),
        ForAll([S], Implies(And(1 <= S, S <= x.top()), map_of_quorum(behind(S)) == map_of_slot(S))),
        ForAll([N, S], Implies(was_behind(N, x.top()), x.accepted(N) >= S)),
        ForAll([N, M, S], Implies(And(x.has_response(N, M), was_behind(M, x.top_at_loss(N))), x.response(N, M) >= S)),
    ]


def promises(x):
    return {"no node signs where it may have forgotten": Not(x.has_signed_again())}


def in_controls():
    """Four nodes and three quorums are enough, and make a run quicker to find."""
    is_one_of = lambda it, count: Or([it == Const(f"{it.sort()} {number}", it.sort()) for number in range(count)])
    return [ForAll([N], is_one_of(N, 4)), ForAll([Q], is_one_of(Q, 3))]


AHEAD = "accept, close, move the tip, vote, lose the journal"
CONTROLS = {
    "silence during amnesia": "vote, lose the journal, vote",
    "silence up to the fence": "vote, lose the journal, respond, set the fence, vote",
    "signing only in the window": "vote, lose the journal, respond, set the fence, vote",
    "a fence a window above the height": "vote, lose the journal, respond, set the fence, vote",
    "a whole quorum's responses": f"{AHEAD}, set the fence, vote",
    "a height that counts acceptances": f"{AHEAD}, respond, set the fence, vote",
    "a fresh nonce": f"respond, {AHEAD}, set the fence, vote",
    "no height during amnesia": f"{AHEAD}, lose the journal, respond, set the fence, vote",
    "no height below one's own fence":
        f"accept, {AHEAD}, lose the journal, respond, respond, move the tip, set the fence, move the tip, "
        "respond, respond, set the fence, vote",
    "a quorum of the current map": f"{AHEAD}, respond, set the fence, vote",
    "the tip for a height under an older map": f"{AHEAD}, respond, set the fence, vote",
    "catching up to the height first":
        "accept, close, move the tip, accept, close, move the tip, vote, lose the journal, move the tip, respond, set the fence, "
        "move the tip, vote",
}
