use trellis_replica::Try::{self, Again, First};

use crate::api::retry_classifier::RetryClassifier;

/// One request, whose payments have these many seconds to live.
fn tries(
    retry_classifier: &mut RetryClassifier,
    at_s: u64,
    retried: Option<u32>,
    is_overloaded: bool,
    lives_s: &[u64],
) -> Vec<Try> {
    let mut classify = retry_classifier.classify(at_s * 1_000, retried, is_overloaded);
    (0..)
        .zip(lives_s)
        .map(|(index, life_s)| classify(index, life_s * 1_000))
        .collect()
}

#[test]
fn under_overload_a_payment_that_has_waited_gives_way_however_short_its_clients_lives() {
    for life_s in [20, 140] {
        let retry_classifier = &mut RetryClassifier::default();
        assert_eq!(
            tries(retry_classifier, 14, None, false, &[life_s, life_s - 5]),
            [First, First]
        );
        assert_eq!(
            tries(
                retry_classifier,
                16,
                None,
                true,
                &[life_s - 5, life_s - 1, life_s]
            ),
            [Again, First, First]
        );
    }
}

#[test]
fn a_client_that_has_once_said_is_believed() {
    let retry_classifier = &mut RetryClassifier::default();
    assert_eq!(
        tries(retry_classifier, 0, Some(1), true, &[140, 10]),
        [Again, First]
    );
    assert_eq!(
        tries(retry_classifier, 1, None, true, &[140, 10]),
        [First, First]
    );
}

#[test]
fn one_long_life_is_forgotten() {
    let retry_classifier = &mut RetryClassifier::default();
    tries(retry_classifier, 0, None, true, &[140]);
    assert_eq!(tries(retry_classifier, 15, None, true, &[30]), [Again]);
    assert_eq!(tries(retry_classifier, 30, None, true, &[30]), [First]);
}
