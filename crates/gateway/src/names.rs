//! Whether two spellings are of one name. Banks, phones and spreadsheets each drop other accents and punctuation.

use std::collections::BTreeSet;

use any_ascii::any_ascii_char;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, GeneralCategoryGroup, UnicodeGeneralCategory};

/// Whether two names have the same words, or one only lacks some spaces. Case, accents, punctuation and the order of the
/// words do not count. A part of a name is not enough, since that can be the whole name of another person.
pub fn names_agree(one: &str, other: &str) -> bool {
    let [mut one, mut other] = [one, other].map(words);
    let (own, others) = (breaks(&one), breaks(&other));
    let is_respaced =
        one.concat() == other.concat() && (own.is_subset(&others) || others.is_subset(&own));
    one.sort();
    other.sort();
    !one.is_empty() && (is_respaced || one == other)
}

/// Where each of these `words` ends, if they are written with no spaces. "Eric Aho" and "Erica Ho" differ only in that.
fn breaks(words: &[String]) -> BTreeSet<usize> {
    let ends = words.iter().scan(0, |end, word| {
        *end += word.len();
        Some(*end)
    });
    ends.collect()
}

/// In capitals, with no accents.
pub fn words(text: &str) -> Vec<String> {
    let mut plain = String::new();
    // A spacing accent, which stands for an apostrophe on some keyboards, decomposes into a space.
    for letter in text.replace('´', "").nfkd().filter(|it| !is_optional(*it)) {
        match letter {
            // Latin letters such as ł, ø and æ, which do not decompose.
            'À'..='\u{2af}' if letter.is_alphabetic() => plain += any_ascii_char(letter),
            _ => plain.push(letter),
        }
    }
    let words = plain.split(is_separator).filter(|it| !it.is_empty());
    words.map(|it| it.to_lowercase().to_uppercase()).collect()
}

/// The marks of other scripts, such as the vowels of Devanagari, tell names apart.
fn is_optional(letter: char) -> bool {
    let category = letter.general_category();
    match letter {
        '\'' | '`' | '‘' | '’' | '\u{201b}' | '′' | '\u{2b9}'..='\u{2bf}' => true,
        '\u{300}'..='\u{36f}' => true,
        // It only stretches an Arabic word.
        '\u{640}' => true,
        // Hebrew and Arabic are mostly written without their vowels.
        '\u{590}'..='\u{6ff}' => category == GeneralCategory::NonspacingMark,
        _ => category == GeneralCategory::Format,
    }
}

fn is_separator(letter: char) -> bool {
    use GeneralCategoryGroup::{Letter, Mark, Number};
    !matches!(letter.general_category_group(), Letter | Mark | Number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_agree_however_they_are_written() {
        for (one, other) in [
            ("María López", "LOPEZ, Maria"),
            ("Seán O'Brien", "Sean OBrien"),
            ("Seán O´Brien", "OBRIEN Sean"),
            ("王 小明", "王小明"),
            ("Michał Møller", "Moller Michal"),
            ("Đặng Văn Đức", "DANG VAN DUC"),
            ("Işıl Weiß", "ISIL WEISS"),
            ("مُحَمَّد عَلِي", "محمد علي"),
            ("Grace Ng‘ang‘a", "Ng'ang'a, Grace"),
            ("Ana Ruiz–Vega", "Ruiz-Vega Ana"),
            ("マリア・ロペス", "ロペス マリア"),
            ("\u{202a}Maria\u{a0}Lopez\u{202c}", "Lopez Maria"),
        ] {
            assert!(names_agree(one, other), "{one} and {other}");
        }
    }

    #[test]
    fn names_do_not_agree_if_a_word_differs_or_is_missing() {
        for (one, other) in [
            ("Maria Lopez", "Mario Lopez"),
            ("Maria Elena Lopez", "Maria Luisa Lopez"),
            ("Maria Elena Lopez", "Elena Lopez"),
            ("Maria Lopez", "Maria Elena Lopez-Diaz"),
            ("Eric Aho", "Erica Ho"),
            ("Lopez", "Jose Lopez"),
            ("Ali Ali Hassan", "Ali Hassan"),
            ("राम", "रमा"),
            ("李明", "黎明"),
            ("-", "Maria Lopez"),
            ("-", "."),
        ] {
            assert!(!names_agree(one, other), "{one} and {other}");
        }
    }
}
