use trellis_replica::Try::{self, Again, First};

use crate::api::retry_classifier::Habits;

/// One request, whose payments have these many seconds to live.
fn tries(
    habits: &mut Habits,
    at_s: u64,
    retried: Option<u32>,
    is_rush: bool,
    lives_s: &[u64],
) -> Vec<Try> {
    let mut judge = habits.judge(at_s * 1_000, retried, is_rush);
    (0..)
        .zip(lives_s)
        .map(|(index, life_s)| judge(index, life_s * 1_000))
        .collect()
}

#[test]
fn in_a_rush_a_payment_that_has_waited_gives_way_however_short_its_clients_lives() {
    for life_s in [20, 140] {
        let habits = &mut Habits::default();
        assert_eq!(
            tries(habits, 14, None, false, &[life_s, life_s - 5]),
            [First, First]
        );
        assert_eq!(
            tries(habits, 16, None, true, &[life_s - 5, life_s - 1, life_s]),
            [Again, First, First]
        );
    }
}

#[test]
fn a_client_that_has_once_said_is_taken_at_its_word() {
    let habits = &mut Habits::default();
    assert_eq!(tries(habits, 0, Some(1), true, &[140, 10]), [Again, First]);
    assert_eq!(tries(habits, 1, None, true, &[140, 10]), [First, First]);
}

#[test]
fn one_long_life_is_forgotten() {
    let habits = &mut Habits::default();
    tries(habits, 0, None, true, &[140]);
    assert_eq!(tries(habits, 15, None, true, &[30]), [Again]);
    assert_eq!(tries(habits, 30, None, true, &[30]), [First]);
}
