//! Text as people type and paste it, and what it stands for in the books.

use unicode_normalization::UnicodeNormalization;

/// Changes the order in which the text around it is shown: Unicode's `Bidi_Control`, and the two separators that end it.
pub fn is_direction_control(letter: char) -> bool {
    matches!(
        letter,
        '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}'
    )
}

fn is_blank(letter: char) -> bool {
    letter.is_whitespace()
        || is_direction_control(letter)
        || matches!(letter, '\u{200b}' | '\u{feff}')
}

/// Without the spaces and invisible marks that copying leaves at either end.
pub fn trimmed(text: &str) -> &str {
    text.trim_matches(is_blank)
}

/// In E.164 form, as the books have it.
pub fn is_phone(text: &str) -> bool {
    text.strip_prefix('+').is_some_and(|digits| {
        (7..=15).contains(&digits.len()) && digits.bytes().all(|byte| byte.is_ascii_digit())
    })
}

fn is_layout(letter: char) -> bool {
    is_blank(letter) || matches!(letter, '-' | '\u{2010}'..='\u{2015}' | '(' | ')')
}

/// Whether `text` has all the digits of `phone` in a row, however they are spaced.
pub fn has_phone(text: &str, phone: &str) -> bool {
    let digits = phone.trim_start_matches('+');
    let mut starts = digits
        .chars()
        .take(1)
        .flat_map(|first| text.match_indices(first));
    starts.any(|(start, _)| {
        let rest = text[start..]
            .chars()
            .filter(|it| !is_layout(*it) && !matches!(it, '.' | '/'));
        rest.take(digits.len()).eq(digits.chars())
    })
}

/// `+1 (202) 555-0101` becomes `+12025550101`.
pub fn phone_number(text: &str) -> Option<String> {
    let phone = text.replace(is_layout, "");
    // In +44 (0)20 the zero is no part of the number.
    (is_phone(&phone) && !text.contains("(0)")).then_some(phone)
}

/// How many digits follow a mark between thousands.
pub const THOUSANDS_DIGITS: u8 = 3;

/// What to tell the writer of an amount such as `1.200`, which is twelve hundred in much of the world.
pub fn doubt_point(amount: &str) -> Option<String> {
    let (before, after) = amount.split_once('.')?;
    let group = usize::from(THOUSANDS_DIGITS);
    let is_grouped = (1..=group).contains(&before.len()) && after.len() == group;
    let are_digits = (before.bytes().chain(after.bytes())).all(|it| it.is_ascii_digit());
    (is_grouped && are_digits && !before.starts_with('0')).then(|| {
        let fraction = after.strip_suffix('0').map_or(format!("{after}0"), String::from);
        format!("the point in {amount} may mark thousands or decimals; write {before}{after} or {before}.{fraction}")
    })
}

/// What a search may mean, the likeliest first. A plus sign that is not escaped in a URL arrives as a space.
pub fn readings(search: &str) -> Vec<String> {
    let with_plus = phone_number(&format!("+{search}"));
    let readings = [
        phone_number(search),
        with_plus.clone().filter(|_| search.starts_with(' ')),
        Some(trimmed(search).into()),
        with_plus,
        Some(search.replace(' ', "+")),
    ];
    readings.into_iter().flatten().collect()
}

/// Enough for someone who knows the name to recognize it: `Wanjiru Kamau` becomes `Wa*** K***`. It shows no word's length, no
/// middle name, and never more than half of a word.
pub fn masked(name: &str) -> String {
    let mut words = name
        .split(is_blank)
        .filter(|it| it.contains(char::is_alphanumeric));
    let start = |(word, most): (&str, usize)| {
        let letters = Vec::from_iter(word.nfc().filter(|it| it.is_alphanumeric()));
        String::from_iter(&letters[..most.min(letters.len() / 2)]) + "***"
    };
    let shown = [words.next().or(Some("")), words.next_back()]
        .into_iter()
        .flatten();
    Vec::from_iter(shown.zip([2, 1]).map(start)).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phone_number_loses_its_layout_and_nothing_is_guessed() {
        for text in [
            "+1 (202) 555-0101",
            "\u{202a}+1\u{a0}202\u{2011}5550101\u{202c} ",
        ] {
            assert_eq!(phone_number(text).as_deref(), Some("+12025550101"));
        }
        for text in [
            "12025550101",
            "1.20256E+10",
            "+44 (0)20 7946 0000",
            "+12025550101.0",
        ] {
            assert_eq!(phone_number(text), None, "{text}");
        }
    }

    #[test]
    fn a_masked_name_shows_at_most_three_letters_and_no_whole_word() {
        for (name, shown) in [
            ("Wanjiru Kamau", "Wa*** K***"),
            ("Maria Elena Lopez-Diaz", "Ma*** L***"),
            ("E\u{301}mile \u{202e}Zola", "Ém*** Z***"),
            ("Li Na", "L*** N***"),
            ("王 小明", "*** 小***"),
            ("王小明", "王***"),
            ("-", "***"),
        ] {
            assert_eq!(masked(name), shown);
        }
    }
}
