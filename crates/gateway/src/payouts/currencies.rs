//! The words that people write beside an amount to name its currency.

/// Those of ISO 4217, without its funds and metals.
const CODES: &str = "AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN BWP BYN BZD CAD CDF \
    CHF CLP CNY COP CRC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HTG HUF IDR \
    ILS INR IQD IRR ISK JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU \
    MUR MVR MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR SDG SEK SGD \
    SHP SLE SOS SRD SSP STN SYP SZL THB TJS TMT TND TOP TRY TTD TWD TZS UAH UGX USD UYU UZS VES VND VUV WST XAF XCD XCG XOF XPF \
    YER ZAR ZMW ZWG";
/// Local abbreviations and names. A plural in `s` counts too.
const NAMES: &str = "ar birr br bs cedi cfa da dh din dinar dirham dkr dollar dong dt euro fbu fcfa fr franc frw ft ghc gs jd kč kd \
    kr krona krone ks ksh kwacha kz lei lek lira mk mt naira nis nkr nrs peso pound rand reais rf ringgit riyal rm rmb rp rs \
    rupee rupiah sfr sh shilling skr som sr taka tk tl tsh ush won yen yuan zk zl zł грн дин лв р руб сом тг ر.س د.إ د.ك ج.م \
    ريال درهم रु रू টাকা บาท 元 円 원";
/// The kwacha, the naira, the peso and the rand. These count only as capitals.
const LETTERS: &str = "K N P R";

/// Unicode's category of currency symbols.
fn is_symbol(letter: char) -> bool {
    matches!(
        letter,
        '$' | '¢'..='¥' | '֏' | '\u{60b}' | '৲' | '৳' | '૱' | '௹' | '฿' | '៛' | '₠'..='\u{20cf}' | '\u{fdfc}' | '＄' | '￠' | '￡' | '￥' | '￦'
    )
}

/// `own` is the code of the asset that is paid, which may be in no list.
pub fn is_currency(word: &str, own: &str) -> bool {
    let (lower, is_in) = (word.to_lowercase(), |list: &str, word: &str| {
        list.split(' ').any(|it| it == word)
    });
    word.contains(is_symbol)
        || word.eq_ignore_ascii_case(own)
        || is_in(LETTERS, word)
        // The last letter of a code is the currency's initial, as Q is the quetzal's.
        || word.len() == 1 && own.ends_with(word)
        || is_in(CODES, &word.to_uppercase())
        || is_in(NAMES, &lower)
        || lower.strip_suffix('s').is_some_and(|it| is_in(NAMES, it))
}
