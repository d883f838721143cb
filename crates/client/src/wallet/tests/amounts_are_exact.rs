use crate::wallet::{AmountError, format_amount, parse_amount};

#[test]
fn amounts_come_back_as_they_were_written() {
    for (text, decimals, units) in [
        ("12.50", 2, 1_250),
        ("0.07", 2, 7),
        ("7", 0, 7),
        ("18.446744073709551615", 18, u64::MAX),
    ] {
        assert_eq!(parse_amount(text, decimals), Ok(units));
        assert_eq!(format_amount(units, decimals), text);
    }
    assert_eq!(
        ["12", "12.5", "012.500"].map(|text| parse_amount(text, 2)),
        [Ok(1_200), Ok(1_250), Ok(1_250)]
    );
    assert_eq!(format_amount(-5, 2), "-0.05");
}

#[test]
fn nothing_is_rounded_or_guessed() {
    for text in [
        "", ".", ".5", "5.", "-1", "+1", "1,000", "1e3", "1.2.3", " 1", "١",
    ] {
        assert_eq!(parse_amount(text, 2), Err(AmountError::Syntax(text.into())));
    }
    assert!(matches!(
        parse_amount("0.001", 2),
        Err(AmountError::TooFine(..))
    ));
    assert!(matches!(
        parse_amount("18.446744073709551616", 18),
        Err(AmountError::TooLarge(_))
    ));
}
