"""A reader that takes a header on a commit certificate takes the true one, unless a whole quorum's keys are in the wrong hands.

A header is what a value leads to. Votes sign only the value, so the value of a ledger that changes the map also names that header.
Other values name the header one window before, and the same argument holds with that as `result_of`.
Here `honest` means that nobody else has the node's key, then or later. So this asks much less than agreement does: only that each
quorum has one such node, and not that any two share one. no_wedge.py shows that, while they do, only one value is committed.
"""
from checker import grown
from quorums import NO, N, Node, Nodes, Q, V, Value, all_honest_in, honest, share_an_honest_node
from z3 import And, BoolSort, Const, DeclareSort, Exists, ForAll, Function, Implies

Header = DeclareSort("Header")
H = Const("H", Header)
# Every `Nodes` is a quorum of the reader's map. Anyone can make a value that names any header.
names = Function("names", Value, Header, BoolSort())
result_of = Function("result_of", Value, Header)

STATE = {
    "prepared": ([Node, Value], NO),
    "committed": ([Node, Value], NO),
    "believed": ([Value, Header], NO),
}


def assumptions(keeps):
    return [keeps("no quorum's keys are all in the wrong hands", ForAll([Q], share_an_honest_node(Q, Q)))]


def is_right(value):
    return ForAll([H], Implies(names(value, H), H == result_of(value)))


def steps(x, pick, keeps):
    node, value, header, quorum = pick("node", Node), pick("value", Value), pick("header", Header), pick("quorum", Nodes)
    has_prepared = all_honest_in(quorum, lambda it: x.prepared(it, value))
    prepares = dict(prepared=grown(x.prepared, node, value))
    return {
        "prepare": (And(honest(node), keeps("a voter works the header out for itself", is_right(value))), prepares),
        # In a later round, on a prepare certificate, and with no check of its own.
        "carry over": (And(honest(node), has_prepared), prepares),
        "commit": (And(honest(node), has_prepared), dict(committed=grown(x.committed, node, value))),
        "believe": (
            And(
                keeps("the value names the header", names(value, header)),
                keeps("a quorum's votes to commit", all_honest_in(quorum, lambda it: x.committed(it, value)))),
            dict(believed=grown(x.believed, value, header))),
    }


def is_committed(x, value):
    return Exists([Q], all_honest_in(Q, lambda it: x.committed(it, value)))


def invariant(x):
    return [
        ForAll([N, V], Implies(x.prepared(N, V), is_right(V))),
        ForAll([N, V], Implies(x.committed(N, V), is_right(V))),
        ForAll([V, H], Implies(x.believed(V, H), And(H == result_of(V), is_committed(x, V)))),
    ]


def promises(x):
    header, value = Const("header", Header), Const("value", Value)
    return {
        "a believed header is that of a value which a quorum committed":
            Implies(x.believed(value, header), And(header == result_of(value), is_committed(x, value))),
    }


CONTROLS = {
    "no quorum's keys are all in the wrong hands": "believe",
    "a voter works the header out for itself": "prepare, commit, believe",
    "the value names the header": "prepare, commit, believe",
    "a quorum's votes to commit": "believe",
}
