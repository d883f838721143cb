use trellis_ledger::Hash;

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
