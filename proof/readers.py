"""A reader that takes a header on seals takes the true one, even where liars withheld some of the seals.

A header is what a value leads to. Votes sign only the value, so liars can pair true votes with a header of their own. And
the survivors of a restart that the reader was never given are honest, and seal headers that no quorum has closed.
This model has one slot. A reader asks for the commits of a whole window, since that many slots may have been open at a halt.
"""
from z3 import And, Const, DeclareSort, Exists, ForAll, Function, Implies, Not, Or

from checker import grown
from quorums import MEMBER, N, NO, Node, Nodes, P, Q, V, Value, W, all_honest_in, honest, member, share_an_honest_node

Header = DeclareSort("Header")
H = Const("H", Header)
# Every `Nodes` is a quorum of the reader's map. A header names its value, and only one header follows from a value.
value_of = Function("value_of", Header, Value)
result_of = Function("result_of", Value, Header)

STATE = {
    # The votes to commit of one round. no_wedge.py shows that other rounds commit no other value.
    "committed": ([Node, Value], NO),
    "sealed": ([Node, Header], NO),
    "believed": ([Header], NO),
}


def assumptions(keeps):
    return [ForAll([Q, P], share_an_honest_node(Q, P))]


def in_controls():
    return [ForAll([V], value_of(result_of(V)) == V)]


def steps(x, pick, keeps):
    node, value, header = pick("node", Node), pick("value", Value), pick("header", Header)
    voters, one, other = (pick(name, Nodes) for name in ("voters", "one", "other"))
    sealer = pick("sealer", Node)

    def has_sealed(it):
        return Or(Not(honest(it)), x.sealed(it, header))

    overlap = ForAll([MEMBER], Implies(And(member(MEMBER, one), member(MEMBER, other)), has_sealed(MEMBER)))
    return {
        "commit": (And(honest(node), ForAll([V], Not(x.committed(node, V)))), dict(committed=grown(x.committed, node, value))),
        # For any value at all, since the node may have closed it under a restart.
        "seal": (And(honest(node), value_of(result_of(value)) == value), dict(sealed=grown(x.sealed, node, result_of(value)))),
        "believe": (
            And(
                keeps("seals by all that two quorums share", overlap, And(member(sealer, voters), has_sealed(sealer))),
                keeps("a quorum's votes to commit", all_honest_in(voters, lambda it: x.committed(it, value_of(header))))),
            dict(believed=grown(x.believed, header))),
    }


def is_committed(x, value):
    return Exists([Q], all_honest_in(Q, lambda it: x.committed(it, value)))


def invariant(x):
    return [
        ForAll([N, V, W], Implies(And(x.committed(N, V), x.committed(N, W)), V == W)),
        ForAll([N, H], Implies(x.sealed(N, H), H == result_of(value_of(H)))),
        ForAll([H], Implies(x.believed(H), And(H == result_of(value_of(H)), is_committed(x, value_of(H))))),
    ]


def promises(x):
    header, value = Const("header", Header), Const("value", Value)
    return {
        "a believed header is that of the value which a quorum committed":
            Implies(And(x.believed(header), is_committed(x, value)), header == result_of(value)),
    }


CONTROLS = {
    "seals by all that two quorums share": "commit, believe",
    "a quorum's votes to commit": "commit, seal, believe",
}
