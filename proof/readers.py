"""A reader that takes a header on a commit certificate, or on attestations, takes the true one, unless a whole quorum's keys are in the wrong hands.

A header is what a value leads to. Votes sign only the value, so the value of a ledger that changes the map also names that header.
Other values name the header one window before, and the same argument holds with that as `result_of`.
Here `honest` means that nobody else has the node's key, then or later. So this asks much less than agreement does: only that each
quorum has one such node, and not that any two share one. no_wedge.py shows that, while they do, only one value is committed.

A node can also accept a value on its peers' word, and never see the certificate. Nothing is assumed here of why a node accepts, since
fewer than a quorum can make it. So it attests the value only once it has worked the header out, and attestations count like seals.
A node closes such a ledger only on signatures that it has verified, and so always holds what a reader needs.
"""
from checker import grown
from quorums import MEMBER, NO, N, Node, Nodes, Q, V, Value, all_honest_in, honest, member, share_an_honest_node
from z3 import And, BoolSort, Const, DeclareSort, Exists, ForAll, Function, Implies, Not, Or

Header = DeclareSort("Header")
H = Const("H", Header)
# Every `Nodes` is a quorum of the reader's map. Anyone can make a value that names any header.
names = Function("names", Value, Header, BoolSort())
result_of = Function("result_of", Value, Header)

STATE = {
    "prepared": ([Node, Value], NO),
    "committed": ([Node, Value], NO),
    "accepted": ([Node, Value], NO),
    # By an attestation or a seal, with a good signature. Unlike the other statements, a liar's is here only once it has given it.
    "witnessed": ([Node, Value], NO),
    # The same with any signature.
    "claimed": ([Node, Value], NO),
    "closed": ([Node, Value], NO),
    "believed": ([Value, Header], NO),
}


def assumptions(keeps):
    return [keeps("no quorum's keys are all in the wrong hands", ForAll([Q], share_an_honest_node(Q, Q)))]


def is_right(value):
    return ForAll([H], Implies(names(value, H), H == result_of(value)))


def all_in(quorum, has):
    return ForAll([MEMBER], Implies(member(MEMBER, quorum), has(MEMBER)))


def steps(x, pick, keeps):
    node, value, header, quorum = pick("node", Node), pick("value", Value), pick("header", Header), pick("quorum", Nodes)
    has_prepared = all_honest_in(quorum, lambda it: x.prepared(it, value))
    prepares = dict(prepared=grown(x.prepared, node, value))
    return {
        "prepare": (And(honest(node), keeps("a voter works the header out for itself", is_right(value))), prepares),
        # In a later round, on a prepare certificate, and with no check of its own.
        "carry over": (And(honest(node), has_prepared), prepares),
        "commit": (And(honest(node), has_prepared), dict(committed=grown(x.committed, node, value))),
        "accept": (honest(node), dict(accepted=grown(x.accepted, node, value))),
        "attest": (
            And(
                honest(node),
                keeps("only an accepted value is attested", x.accepted(node, value)),
                keeps("an attester works the header out for itself", is_right(value))),
            dict(witnessed=grown(x.witnessed, node, value), claimed=grown(x.claimed, node, value))),
        "liar attests": (Not(honest(node)), dict(witnessed=grown(x.witnessed, node, value), claimed=grown(x.claimed, node, value))),
        "liar signs badly": (Not(honest(node)), dict(claimed=grown(x.claimed, node, value))),
        "close without the certificate": (
            And(
                honest(node),
                all_in(quorum, lambda it: x.claimed(it, value)),
                keeps("attestations are verified", all_in(quorum, lambda it: x.witnessed(it, value)))),
            dict(closed=grown(x.closed, node, value))),
        "believe attestations": (
            And(names(value, header), keeps("a quorum's attestations", all_in(quorum, lambda it: x.witnessed(it, value)))),
            dict(believed=grown(x.believed, value, header))),
        "believe": (
            And(
                keeps("the value names the header", names(value, header)),
                keeps("a quorum's votes to commit", all_honest_in(quorum, lambda it: x.committed(it, value)))),
            dict(believed=grown(x.believed, value, header))),
    }


def is_decided(x, value):
    """no_wedge.py shows that honest nodes commit or accept only one value."""
    return Or(
        Exists([Q], all_honest_in(Q, lambda it: x.committed(it, value))),
        Exists([Q], all_honest_in(Q, lambda it: x.accepted(it, value))))


def is_provable(x, value):
    return Exists([Q], all_in(Q, lambda it: x.witnessed(it, value)))


def invariant(x):
    return [
        ForAll([N, V], Implies(x.prepared(N, V), is_right(V))),
        ForAll([N, V], Implies(x.committed(N, V), is_right(V))),
        ForAll([N, V], Implies(And(honest(N), x.witnessed(N, V)), And(is_right(V), x.accepted(N, V)))),
        ForAll([N, V], Implies(x.closed(N, V), is_provable(x, V))),
        ForAll([V, H], Implies(x.believed(V, H), And(H == result_of(V), is_decided(x, V)))),
    ]


def promises(x):
    header, value = Const("header", Header), Const("value", Value)
    return {
        "a believed header is that of a value which a quorum committed or accepted":
            Implies(x.believed(value, header), And(header == result_of(value), is_decided(x, value))),
        "a node that has closed a change can prove it": Implies(x.closed(Const("closer", Node), value), is_provable(x, value)),
    }


CONTROLS = {
    "no quorum's keys are all in the wrong hands": "believe",
    "a voter works the header out for itself": "prepare, commit, believe",
    "the value names the header": "prepare, commit, believe",
    "a quorum's votes to commit": "believe",
    "only an accepted value is attested": "attest, believe attestations",
    "an attester works the header out for itself": "accept, attest, believe attestations",
    "attestations are verified": "liar signs badly, accept, attest, close without the certificate",
    "a quorum's attestations": "believe attestations",
}
