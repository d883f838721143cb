use trellis_client::api::{Answer, AnswerLine, PaymentStatus};
use trellis_ledger::Hash;

use crate::api::media::push_line;
use crate::api::reply::Reply;

#[test]
fn its_line_is_the_same_byte_for_byte() {
    let refusal = || Reply::Overloaded {
        id: Hash([0xa7; 32]),
        as_of: u64::MAX,
    };
    let (mut quick, mut usual) = (Vec::new(), Vec::new());
    refusal().push_to(&mut quick, 4_095);
    Reply::Answer(refusal().into_result().unwrap()).push_to(&mut usual, 4_095);
    assert_eq!(String::from_utf8(quick), String::from_utf8(usual));
}

#[test]
fn a_quick_confirmation_is_the_same_byte_for_byte_too() {
    let answer = Answer {
        id: Hash(std::array::from_fn(|it| 8 * it as u8)),
        as_of: Some(12),
        status: PaymentStatus::Confirmed {
            ledger: 0,
            first_output: u64::MAX,
        },
    };
    let (mut quick, mut usual) = (Vec::new(), Vec::new());
    Reply::Answer(answer.clone()).push_to(&mut quick, 7);
    push_line(
        &mut usual,
        &AnswerLine {
            index: 7,
            answer: Some(answer),
            error: None,
        },
    );
    assert_eq!(String::from_utf8(quick), String::from_utf8(usual));
}
