"""Proves a model's promises by induction, and runs its controls.

A model is a module with:

- STATE: each part of the state, with the sorts of its arguments and its value at the start;
- assumptions(keeps): what is taken for granted;
- steps(state, pick, keeps): for each step, its guard and the parts of the state that it changes;
- invariant(state) and promises(state);
- CONTROLS: for each rule, a sequence of steps that breaks a promise if the rule is left out. They may be narrowed to
  some networks by in_controls().

`pick(name, sort)` stands for any choice that a step makes. `keeps(rule, condition)` is that condition, unless a control
leaves the rule out. It is then true, or the third argument if there is one.
"""
from types import SimpleNamespace

from z3 import And, Const, Function, If, Not, Or, Solver, sat, unsat

TIMEOUT_MS = 60_000


def grown(relation, *arguments):
    """The relation, which now also holds of these arguments."""
    return lambda *args: Or(relation(*args), And([arg == it for arg, it in zip(args, arguments)]))


def changed(function, *arguments, to):
    """The function, with another value at these arguments."""
    return lambda *args: If(And([arg == it for arg, it in zip(args, arguments)]), to, function(*args))


def _keeping_all_but(left_out):
    return lambda rule, condition, otherwise=True: otherwise if rule == left_out else condition


def _start(model):
    return SimpleNamespace(**{name: lambda *_, value=value: value for name, (_, value) in model.STATE.items()})


def _after(state, changes):
    return SimpleNamespace(**{**vars(state), **changes})


def _solve(*formulas):
    solver = Solver()
    solver.set(timeout=TIMEOUT_MS)
    solver.add(*formulas)
    return solver.check()


def unproved(model):
    """The obligations that Z3 does not prove. The invariant must hold at the start, survive every step from any state,
    and imply the promises."""
    keeps = _keeping_all_but(None)
    state = SimpleNamespace(**{name: Function(name, *sorts, value.sort()) for name, (sorts, value) in model.STATE.items()})
    invariant = model.invariant(state)
    obligations: list[tuple] = [("the start", [], part) for part in model.invariant(_start(model))]
    obligations += [(name, invariant, promise) for name, promise in model.promises(state).items()]
    for name, (guard, changes) in model.steps(state, Const, keeps).items():
        obligations += [(name, [*invariant, guard], part) for part in model.invariant(_after(state, changes))]
    assumed = model.assumptions(keeps)
    verdicts = ((name, _solve(*assumed, *premises, Not(claim))) for name, premises, claim in obligations)
    return sorted({f"{name} ({verdict})" for name, verdict in verdicts if verdict != unsat})


def breaks_a_promise(model, rule):
    """Whether Z3 finds a run, from the start and through the steps of the rule's control, that ends in a broken promise.
    This also shows that the assumptions do not contradict each other, and that those steps can be taken."""
    keeps, state, guards = _keeping_all_but(rule), _start(model), []
    for number, name in enumerate(model.CONTROLS[rule].split(", ")):
        guard, changes = model.steps(state, lambda it, sort, step=number: Const(f"{it} in step {step}", sort), keeps)[name]
        guards.append(guard)
        state = _after(state, changes)
    broken = Not(And(*model.promises(state).values()))
    narrowed = model.in_controls() if hasattr(model, "in_controls") else []
    return _solve(*model.assumptions(keeps), *narrowed, *guards, broken) == sat
