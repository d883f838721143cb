mod collapses_are_seen;
mod expectations_are_enforced;
mod summaries_are_small;
