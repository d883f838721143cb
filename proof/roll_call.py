"""A restart that some survivor has never installed leaves no lock that a node without it would refuse.

A node counts the survivors' votes as a certificate only once they have all said that they have the plan. Any node may take the
file out again, or forget what it has heard. This is for progress alone: restart.py holds whatever a node has heard.
"""
from checker import grown
from quorums import NO, M, N, Node, Nodes, Q, all_honest_in, honest, member
from restart import is_old
from z3 import And, Const, ForAll, Implies, Not, Or

STATE = {
    # Each `Nodes` that is no old quorum stands for the plan with those survivors.
    "installed": ([Node, Nodes], NO),
    # For the proof only.
    "ever_installed": ([Node, Nodes], NO),
    # The first node holds the second's word that it has the plan, whoever relayed it.
    "heard": ([Node, Node, Nodes], NO),
    # It has voted to commit on a certificate of this quorum.
    "locked": ([Node, Nodes], NO),
}


def assumptions(keeps):
    return []


def steps(x, pick, keeps):
    node, peer, quorum = pick("node", Node), pick("peer", Node), pick("quorum", Nodes)
    all_have_said = keeps("the word of every survivor", ForAll([M], Implies(member(M, quorum), x.heard(node, M, quorum))))
    is_given = keeps("no word without the plan", Implies(honest(peer), x.ever_installed(peer, quorum)))
    return {
        "install": (Not(is_old(quorum)), dict(
            installed=grown(x.installed, node, quorum), ever_installed=grown(x.ever_installed, node, quorum))),
        "take out": (honest(node), dict(installed=lambda it, plan: And(x.installed(it, plan), it != node))),
        "hear": (is_given, dict(heard=grown(x.heard, node, peer, quorum))),
        "forget": (honest(node), dict(heard=lambda it, of, plan: And(x.heard(it, of, plan), Or(it != node, of != peer)))),
        "lock": (
            And(honest(node), Or(is_old(quorum), And(x.installed(node, quorum), all_have_said))),
            dict(locked=grown(x.locked, node, quorum))),
    }


def is_shared(x, quorum):
    return Or(is_old(quorum), all_honest_in(quorum, lambda it: x.ever_installed(it, quorum)))


def invariant(x):
    return [
        ForAll([N, M, Q], Implies(And(x.heard(N, M, Q), honest(M)), x.ever_installed(M, Q))),
        ForAll([N, Q], Implies(x.locked(N, Q), is_shared(x, Q))),
    ]


def promises(x):
    node, quorum = Const("one", Node), Const("any quorum", Nodes)
    return {"every lock is an old quorum's until all honest survivors have installed the plan":
            Implies(x.locked(node, quorum), is_shared(x, quorum))}


CONTROLS = {
    "the word of every survivor": "install, lock",
    "no word without the plan": "install, hear, hear, lock",
}
