use trellis_ledger::*;

use crate::world::*;

/// Receipts for the first ledger: what is special about each, the reader's firm, and the verdict.
pub fn cases() -> Vec<(
    &'static str,
    Receipt,
    &'static str,
    Result<(), ReceiptError>,
)> {
    let mut world = World::new();
    let [first, second, third] = world.three_payments();
    let ledger = world.close(&[first.clone(), second.clone(), third.clone()]);
    let sealed_by = |sealers: &[&str]| world.receipt(&ledger, &second, sealers);
    let good = || sealed_by(&VALIDATORS);
    let later = Header {
        close_time_ms: EXPIRY_MS,
        ..ledger.header.clone()
    };
    let foreign = VALIDATORS
        .map(|name| Seal::sign(&Hash::default(), &key(name), &ledger.header))
        .into();
    let (altered, few) = (
        || Err(ReceiptError::NotInLedger),
        |firm: &str| Err(ReceiptError::TooFewSeals(firm.into())),
    );
    vec![
        ("sealed by all", good(), "east", Ok(())),
        (
            "the last leaf has no sibling",
            world.receipt(&ledger, &third, &VALIDATORS),
            "east",
            Ok(()),
        ),
        (
            "three firms are enough for east",
            sealed_by(&["north-2", "north-3", "east-1", "south-1"]),
            "east",
            Ok(()),
        ),
        (
            "but west also needs north-1",
            sealed_by(&["north-2", "north-3", "east-1", "south-1"]),
            "west",
            few("west"),
        ),
        (
            "west has what it needs",
            sealed_by(&["north-1", "north-2", "east-1", "south-1"]),
            "west",
            Ok(()),
        ),
        (
            "west's own set is satisfied, but south's is not, so they are no quorum",
            sealed_by(&["north-1", "south-1", "west-1"]),
            "west",
            few("west"),
        ),
        (
            "one of three validators is not a firm",
            sealed_by(&["north-1", "south-1", "west-1"]),
            "east",
            few("east"),
        ),
        (
            "two of three are",
            sealed_by(&["north-1", "north-3", "south-1", "west-1"]),
            "east",
            Ok(()),
        ),
        (
            "a seal counts once",
            sealed_by(&["north-1", "north-1", "south-1", "west-1"]),
            "east",
            few("east"),
        ),
        (
            "a watcher has no say",
            sealed_by(&["north-1", "north-w1", "south-1", "west-1"]),
            "east",
            few("east"),
        ),
        (
            "seals from another network",
            Receipt {
                seals: foreign,
                ..good()
            },
            "east",
            few("east"),
        ),
        (
            "another header",
            Receipt {
                header: later,
                ..good()
            },
            "east",
            few("east"),
        ),
        (
            "another payment",
            Receipt {
                payment: first,
                ..good()
            },
            "east",
            altered(),
        ),
        (
            "other output numbers",
            Receipt {
                first_output: 5,
                ..good()
            },
            "east",
            altered(),
        ),
        (
            "another place",
            Receipt { index: 0, ..good() },
            "east",
            altered(),
        ),
        (
            "no path",
            Receipt {
                path: Vec::new(),
                ..good()
            },
            "east",
            altered(),
        ),
        (
            "a reader who is no member",
            good(),
            "nobody",
            Err(ReceiptError::UnknownFirm("nobody".into())),
        ),
    ]
}

#[test]
fn a_receipt_holds_only_unaltered_and_with_the_readers_own_quorum() {
    let world = World::new();
    for (what, receipt, firm, verdict) in cases() {
        let receipt: Receipt =
            serde_json::from_str(&serde_json::to_string(&receipt).unwrap()).unwrap();
        assert_eq!(
            receipt.verify(&world.network, world.state.roster(), firm),
            verdict,
            "{what}"
        );
    }
}

#[test]
fn a_payment_that_was_passed_over_gets_no_receipt() {
    let mut world = World::new();
    let [first, second, _] = world.three_payments();
    let ledger = world.close(&[damaged(&first), second]);
    assert_eq!(
        Receipt::make(&world.network, &ledger, &world.id(&first), Vec::new()),
        None
    );
}
