//! Clauses and thresholds for the SAT solver.

use batsat::{Callbacks, Lit, Solver, SolverInterface, SolverOpts, lbool};

use super::{KeepGoing, OutOfTime, check};

/// Bounds the solver's memory at a few hundred megabytes, whatever quorum sets it is given.
const MAX_VARIABLES: usize = 1_000_000;

struct Stop<'a>(KeepGoing<'a>);

impl Callbacks for Stop<'_> {
    fn stop(&self) -> bool {
        !self.0()
    }
}

pub(super) struct Formula<'a> {
    solver: Solver<Stop<'a>>,
    keep_going: KeepGoing<'a>,
    pub always: Lit,
}

impl<'a> Formula<'a> {
    pub fn new(keep_going: KeepGoing<'a>) -> Formula<'a> {
        let mut solver = Solver::new(SolverOpts::default(), Stop(keep_going));
        let always = Lit::new(solver.new_var_default(), true);
        solver.add_clause_reuse(&mut vec![always]);
        Formula {
            solver,
            keep_going,
            always,
        }
    }

    pub fn variable(&mut self) -> Lit {
        Lit::new(self.solver.new_var_default(), true)
    }

    /// Requires one of `literals`.
    pub fn require(&mut self, literals: impl IntoIterator<Item = Lit>) {
        self.solver
            .add_clause_reuse(&mut literals.into_iter().collect());
    }

    /// A literal that can be true only if `threshold` of `inputs` are. Every gate is monotone, so the converse is
    /// never needed.
    pub fn at_least(&mut self, threshold: usize, inputs: &[Lit]) -> Result<Lit, OutOfTime> {
        check(self.keep_going)?;
        let Some(slack) = inputs.len().checked_sub(threshold) else {
            return Ok(!self.always);
        };
        if self.solver.num_vars() as usize + threshold * (slack + 1) > MAX_VARIABLES {
            return Err(OutOfTime);
        }
        // `reached[count]` implies that `count` of the inputs seen so far are true.
        let mut reached = vec![!self.always; threshold + 1];
        reached[0] = self.always;
        for (seen, input) in (1usize..).zip(inputs) {
            for count in (seen.saturating_sub(slack).max(1)..=seen.min(threshold)).rev() {
                let now = self.variable();
                self.require([!now, reached[count - 1]]);
                self.require([!now, reached[count], *input]);
                reached[count] = now;
            }
        }
        Ok(reached[threshold])
    }

    pub fn is_satisfiable(&mut self) -> Result<bool, OutOfTime> {
        let answer = self.solver.solve_limited(&[]);
        if answer == lbool::UNDEF {
            Err(OutOfTime)
        } else {
            Ok(answer == lbool::TRUE)
        }
    }

    /// The value of `literal` in the solution just found.
    pub fn holds(&self, literal: Lit) -> bool {
        self.solver.value_lit(literal) == lbool::TRUE
    }
}
