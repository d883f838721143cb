"""Where any two quorums share an honest node, nothing that has happened keeps a later round from deciding.

This is rules 1, 2, 3 and 5 of crates/scp/src/slot/rules.rs. Every `Nodes` here is a quorum of the map, or the survivors
of a restart. A node may take any step at any time, so leaders, timers and clocks cannot matter.
"""
from checker import grown
from quorums import NO, M, N, Node, Nodes, P, Q, V, Value, W, all_honest_in, honest, member, share_an_honest_node
from z3 import And, BoolSort, Const, Consts, DeclareSort, Exists, ForAll, Function, Implies, Not, Or

# Rounds are only ever compared. NONE is the 0 that a node without a lock reports.
Round = DeclareSort("Round")
at_most = Function("at_most", Round, Round, BoolSort())
NONE, FIRST, R, S, T = Consts("none first R S T", Round)

STATE = {
    "prepare": ([Node, Round, Value], NO),
    "commit": ([Node, Round, Value], NO),
    # A request for a round, with the round of the node's lock. The lock's value is not sent, but its certificate is.
    "request": ([Node, Round, Round, Value], NO),
    # The node has requested this round or a later one, and reported a lock no higher than this.
    "supports": ([Node, Round, Round], NO),
    "left": ([Node, Round], NO),
    # For the proof only, an acceptance has the round of the certificate that it goes back to.
    "accept": ([Node, Round, Value], NO),
    # Somebody, perhaps a liar, has put this certificate together.
    "prepared": ([Round, Value], NO),
    "committed": ([Round, Value], NO),
}


def below(a, b):
    return And(at_most(a, b), a != b)


def assumptions(keeps):
    return [
        ForAll([R, S], Or(at_most(R, S), at_most(S, R))),
        ForAll([R, S], Implies(And(at_most(R, S), at_most(S, R)), R == S)),
        ForAll([R, S, T], Implies(And(at_most(R, S), at_most(S, T)), at_most(R, T))),
        ForAll([R], Or(R == NONE, at_most(FIRST, R))),
        below(NONE, FIRST),
        ForAll([Q, P], keeps("quorums that meet", share_an_honest_node(Q, P), share_an_honest_node(Q, Q))),
    ]


def is_justified(x, round, value, quorum, lock, since, keeps=lambda _, condition: condition):
    """`Certificates::is_free` and `carries_over`: the quorum has requested the round and reports no lock above `lock`, and
    the value was prepared in round `since`."""
    has_requested = keeps("a quorum's requests", all_honest_in(quorum, lambda it: x.supports(it, round, lock)))
    is_recent = keeps("a certificate as high as every lock", at_most(lock, since))
    carries_over = And(keeps("the certificate's own value", x.prepared(since, value)), is_recent, below(since, round))
    return Or(round == FIRST, And(has_requested, Or(lock == NONE, carries_over)))


def steps(x, pick, keeps):
    node, peer, value, quorum = pick("node", Node), pick("peer", Node), pick("value", Value), pick("quorum", Nodes)
    round, lock, since = pick("round", Round), pick("lock", Round), pick("since", Round)
    acts = And(honest(node), round != NONE)
    is_open = Not(x.left(node, round))
    enters = lambda it, earlier: Or(x.left(it, earlier), And(it == node, below(earlier, round)))
    is_last_commit = And(below(lock, round),
                         keeps("no invented lock", Or(lock == NONE, x.commit(node, lock, value))),
                         keeps("no hidden lock", ForAll([T, V], Implies(x.commit(node, T, V), at_most(T, lock)))))
    supports = lambda it, r, s: Or(x.supports(it, r, s), And(it == node, at_most(r, round), at_most(lock, s)))
    is_first_vote = keeps("one vote to prepare in a round", ForAll([V], Not(x.prepare(node, round, V))))
    gives_leave = lambda it: Or(x.supports(it, round, lock), keeps("leave by a vote for the value", x.prepare(it, round, value)))
    accepts = dict(accept=grown(x.accept, node, round, value))
    return {
        "request": (
            And(acts, is_open, is_last_commit),
            dict(request=grown(x.request, node, round, lock, value), supports=supports, left=enters)),
        "prepare": (
            And(acts, is_open, is_first_vote, is_justified(x, round, value, quorum, lock, since, keeps)),
            dict(prepare=grown(x.prepare, node, round, value), left=enters)),
        # The peer may have gone by a certificate of a restart's survivors, which this node would not take.
        "prepare on a peer's word": (
            And(acts, is_open, is_first_vote, keeps("an honest node's vote to prepare", honest(peer)),
                Implies(honest(peer), x.prepare(peer, round, value))),
            dict(prepare=grown(x.prepare, node, round, value), left=enters)),
        # Where such peers are too few to convince it, they may make a quorum with those whose locks do not bar the value.
        "prepare with a quorum's leave": (
            And(acts, is_open, is_first_vote, all_honest_in(quorum, gives_leave),
                keeps("leave only from locks that the value has passed",
                      Or(lock == NONE, And(x.prepared(since, value), at_most(lock, since), below(since, round))))),
            dict(prepare=grown(x.prepare, node, round, value), left=enters)),
        # The peer is one of those who signed a certificate of the survivors. A lock from that very round may be on another value.
        "prepare past locks older than a peer's vote": (
            And(acts, is_open, is_first_vote, all_honest_in(quorum, gives_leave),
                keeps("an honest node's earlier vote", honest(peer)), Implies(honest(peer), x.prepare(peer, since, value)),
                keeps("only locks older than that vote", below(lock, since), at_most(lock, since))),
            dict(prepare=grown(x.prepare, node, round, value), left=enters)),
        "certify prepared": (
            all_honest_in(quorum, lambda it: x.prepare(it, round, value)),
            dict(prepared=grown(x.prepared, round, value))),
        "commit": (
            And(acts, keeps("no vote in a round that was left", is_open), keeps("a prepare certificate", x.prepared(round, value))),
            dict(commit=grown(x.commit, node, round, value), left=enters)),
        "certify committed": (
            all_honest_in(quorum, lambda it: x.commit(it, round, value)),
            dict(committed=grown(x.committed, round, value))),
        # This reads nothing of the node's own past, so it covers one that has lost its journal and accepts under an override.
        "accept": (And(acts, keeps("a commit certificate", x.committed(round, value), x.prepared(round, value))), accepts),
        # `Federation::convinces` sees to it that one of those whose word is taken is honest.
        "take a peer's word": (
            And(acts, keeps("an honest node's word", honest(peer)), Implies(honest(peer), x.accept(peer, round, value))),
            accepts),
    }


def invariant(x):
    has_passed = And(honest(N), member(N, Q), x.left(N, R), Not(x.commit(N, R, V)))
    return [
        ForAll([N, R, V, W], Implies(And(x.prepare(N, R, V), x.prepare(N, R, W)), V == W)),
        ForAll([N, R, V], Implies(x.prepare(N, R, V), R != NONE)),
        ForAll([R, V], Implies(x.prepared(R, V), Exists([Q], all_honest_in(Q, lambda it: x.prepare(it, R, V))))),
        ForAll([N, R, V], Implies(x.commit(N, R, V), x.prepared(R, V))),
        ForAll([R, V], Implies(x.committed(R, V), Exists([Q], all_honest_in(Q, lambda it: x.commit(it, R, V))))),
        ForAll([N, R, S, T], Implies(And(x.supports(N, R, S), below(T, R)), x.left(N, T))),
        ForAll([N, R, S, T, V], Implies(And(x.supports(N, R, S), x.commit(N, T, V), below(T, R)), at_most(T, S))),
        ForAll([N, R, S, V], Implies(x.request(N, R, S, V), And(below(S, R), Or(S == NONE, x.prepared(S, V))))),
        # The heart of it: once a value has a vote to prepare, no other can be committed in an earlier round.
        ForAll([M, R, S, V, W, Q], Implies(And(x.prepare(M, S, W), below(R, S), R != NONE, V != W), Exists([N], has_passed))),
        ForAll([N, R, V], Implies(x.accept(N, R, V), x.committed(R, V))),
    ]


def promises(x):
    (one, other), (r, s), (v, w) = Consts("one other", Node), Consts("r s", Round), Consts("v w", Value)
    quorum = Const("any quorum", Nodes)
    is_highest_lock = And(x.request(one, r, s, v), all_honest_in(quorum, lambda it: x.supports(it, r, s)))
    return {
        "honest nodes accept the same value": Implies(And(x.accept(one, r, v), x.accept(other, s, w)), v == w),
        "the highest lock among a quorum's requests justifies a value":
            Implies(is_highest_lock, is_justified(x, r, v, quorum, s, s)),
        "every quorum has an honest node with the body of a prepared value":
            Implies(x.prepared(r, v), Exists([N], And(honest(N), member(N, quorum), x.prepare(N, r, v)))),
    }


DECIDE = "prepare, certify prepared, commit, certify committed, accept"
DECIDE_BY_LEAVE = "prepare with a quorum's leave, certify prepared, commit, certify committed, accept"
DECIDE_PAST_LOCKS = "prepare past locks older than a peer's vote, certify prepared, commit, certify committed, accept"
CONTROLS = {
    "quorums that meet": f"{DECIDE}, {DECIDE}",
    "one vote to prepare in a round": f"{DECIDE}, {DECIDE}",
    "a quorum's requests": f"{DECIDE}, {DECIDE}",
    "the certificate's own value": f"{DECIDE}, request, {DECIDE}",
    "a certificate as high as every lock": f"prepare, certify prepared, request, {DECIDE}, request, {DECIDE}",
    "no hidden lock": f"{DECIDE}, request, {DECIDE}",
    "no invented lock": "request",
    "no vote in a round that was left": f"prepare, certify prepared, request, commit, certify committed, accept, {DECIDE}",
    "a prepare certificate": "commit, certify committed, accept, commit, certify committed, accept",
    "a commit certificate": f"prepare, certify prepared, accept, request, {DECIDE}",
    "an honest node's vote to prepare": f"{DECIDE}, prepare on a peer's word, certify prepared, commit, certify committed, accept",
    "leave by a vote for the value": f"{DECIDE}, {DECIDE_BY_LEAVE}",
    "leave only from locks that the value has passed": f"{DECIDE}, request, {DECIDE_BY_LEAVE}",
    "an honest node's earlier vote": f"{DECIDE}, request, {DECIDE_PAST_LOCKS}",
    "only locks older than that vote": f"prepare, {DECIDE}, request, {DECIDE_PAST_LOCKS}",
    "an honest node's word": f"{DECIDE}, take a peer's word",
}
