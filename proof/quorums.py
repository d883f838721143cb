"""What all the models share. Only honest nodes have state: a liar counts as having signed everything."""
from z3 import And, BoolSort, BoolVal, Consts, DeclareSort, Exists, ForAll, Function, Implies, IntVal

Node, Nodes, Value = map(DeclareSort, ("Node", "Nodes", "Value"))
honest = Function("honest", Node, BoolSort())
member = Function("member", Node, Nodes, BoolSort())
NO, YES, ZERO = BoolVal(False), BoolVal(True), IntVal(0)

# Capitals are for variables that a formula quantifies.
N, M, MEMBER = Consts("N M MEMBER", Node)
Q, P = Consts("Q P", Nodes)
V, W = Consts("V W", Value)


def all_honest_in(nodes, claim):
    return ForAll([MEMBER], Implies(And(member(MEMBER, nodes), honest(MEMBER)), claim(MEMBER)))


def share_an_honest_node(these, those):
    return Exists([MEMBER], And(honest(MEMBER), member(MEMBER, these), member(MEMBER, those)))
