//! Who sends a remittance and who receives it, in IVMS101.2023, the data model that firms use for the travel rule.
//!
//! The names of types and fields are the standard's, and C1 to C11 are its constraints. A text of the wrong length or an
//! unknown code is refused as it is read. [`Person::check`] has the constraints that span several fields.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::clock::{now_ms, timestamp};
use crate::error::{ApiError, ErrorCode};
use crate::names::names_agree;

/// Stands for a payee's name in the record of a remittance, if the sender's firm may not learn it.
pub const WITHHELD: &str = "(withheld)";

/// The standard sets no bound on its lists, and a partner's announcements are stored before anything is paid.
const MAX_PERSON_BYTES: usize = 2_048;
/// Room on top for the `accountNumber` that the sender's gateway adds.
const ACCOUNT_BYTES: usize = 96;

/// Declares a string that can be read only if it passes a test.
macro_rules! text {
    ($name:ident, $rule:literal, $is_valid:expr) => {
        #[doc = $rule]
        #[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
        #[serde(try_from = "String")]
        pub struct $name(String);

        impl TryFrom<String> for $name {
            type Error = &'static str;
            fn try_from(text: String) -> Result<$name, Self::Error> {
                let is_valid: fn(&str) -> bool = $is_valid;
                is_valid(&text)
                    .then_some($name(text))
                    .ok_or(concat!("expected ", $rule))
            }
        }
    };
}

text!(Max16Text, "1 to 16 characters", |it| fits(it, 16));
text!(Max35Text, "1 to 35 characters", |it| fits(it, 35));
text!(Max50Text, "1 to 50 characters", |it| fits(it, 50));
text!(Max70Text, "1 to 70 characters", |it| fits(it, 70));
text!(Max100Text, "1 to 100 characters", |it| fits(it, 100));
text!(Max512Text, "1 to 512 characters", |it| fits(it, 512));
text!(CountryCode, "a country's two capital letters", |it| {
    it.len() == 2 && it.bytes().all(|byte| byte.is_ascii_uppercase())
});
text!(CalendarDate, "a date such as 1985-03-14", |it| {
    it.parse::<jiff::civil::Date>()
        .is_ok_and(|date| it.len() == 10 && date.to_string() == it)
});
text!(RegistrationAuthority, "RA and six digits", |it| {
    let digits = it.strip_prefix("RA").unwrap_or_default();
    digits.len() == 6 && digits.bytes().all(|byte| byte.is_ascii_digit())
});

fn fits(text: &str, most: usize) -> bool {
    (1..=most).contains(&text.chars().count()) && !text.contains(char::is_control)
}

/// The record of a remittance that both firms keep. It lacks a party that neither firm has a name for.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase")]
pub struct Ivms101 {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub originator: Option<Originator>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub beneficiary: Option<Beneficiary>,
    pub payload_metadata: PayloadMetadata,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase")]
pub struct Originator {
    pub originator_person: Vec<Person>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase")]
pub struct Beneficiary {
    pub beneficiary_person: Vec<Person>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase")]
pub struct PayloadMetadata {
    pub payload_version: String,
}

/// An IVMS101 person: either `naturalPerson` or `legalPerson`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Person {
    #[serde(skip_serializing_if = "Option::is_none")]
    natural_person: Option<NaturalPerson>,
    #[serde(skip_serializing_if = "Option::is_none")]
    legal_person: Option<LegalPerson>,
    /// The gateway replaces it with the customer's pseudonym, or for a beneficiary that the sender describes, with the `to` of the request.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    account_number: Vec<Max512Text>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct NaturalPerson {
    name: NaturalPersonName,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    geographic_address: Vec<GeographicAddress>,
    #[serde(skip_serializing_if = "Option::is_none")]
    national_identification: Option<NationalIdentification>,
    #[serde(skip_serializing_if = "Option::is_none")]
    customer_identification: Option<Max50Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    date_and_place_of_birth: Option<DateAndPlaceOfBirth>,
    #[serde(skip_serializing_if = "Option::is_none")]
    country_of_residence: Option<CountryCode>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct NaturalPersonName {
    name_identifier: Vec<NaturalPersonNameId>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct NaturalPersonNameId {
    /// The family name, or the whole name if it cannot be divided.
    primary_identifier: Max100Text,
    #[serde(skip_serializing_if = "Option::is_none")]
    secondary_identifier: Option<Max100Text>,
    natural_person_name_identifier_type: NaturalPersonNameType,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "UPPERCASE")]
pub enum NaturalPersonNameType {
    Alia,
    Birt,
    Maid,
    Legl,
    Misc,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct DateAndPlaceOfBirth {
    date_of_birth: CalendarDate,
    place_of_birth: Max70Text,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct LegalPerson {
    name: LegalPersonName,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    geographic_address: Vec<GeographicAddress>,
    #[serde(skip_serializing_if = "Option::is_none")]
    national_identification: Option<NationalIdentification>,
    #[serde(skip_serializing_if = "Option::is_none")]
    customer_identification: Option<Max50Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    country_of_registration: Option<CountryCode>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct LegalPersonName {
    name_identifier: Vec<LegalPersonNameId>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct LegalPersonNameId {
    legal_person_name: Max100Text,
    legal_person_name_identifier_type: LegalPersonNameType,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "UPPERCASE")]
pub enum LegalPersonNameType {
    Legl,
    Shrt,
    Trad,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct GeographicAddress {
    address_type: AddressType,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    address_line: Vec<Max70Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    street_name: Option<Max70Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    building_number: Option<Max16Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    building_name: Option<Max35Text>,
    #[serde(alias = "postCode", skip_serializing_if = "Option::is_none")]
    postcode: Option<Max16Text>,
    town_name: Max35Text,
    #[serde(skip_serializing_if = "Option::is_none")]
    country_sub_division: Option<Max35Text>,
    country: CountryCode,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "UPPERCASE")]
pub enum AddressType {
    Home,
    Bizz,
    Geog,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct NationalIdentification {
    national_identifier: Max35Text,
    national_identifier_type: NationalIdentifierType,
    #[serde(skip_serializing_if = "Option::is_none")]
    country_of_issue: Option<CountryCode>,
    #[serde(skip_serializing_if = "Option::is_none")]
    registration_authority: Option<RegistrationAuthority>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "UPPERCASE")]
pub enum NationalIdentifierType {
    Arnu,
    Ccpt,
    Raid,
    Drlc,
    Fiin,
    Txid,
    Socs,
    Idcd,
    Leix,
    Misc,
}

impl Ivms101 {
    pub fn new(originator: Option<Person>, beneficiary: Option<Person>) -> Ivms101 {
        Ivms101 {
            originator: originator.map(|it| Originator {
                originator_person: vec![it],
            }),
            beneficiary: beneficiary.map(Beneficiary::from),
            payload_metadata: PayloadMetadata {
                payload_version: "101.2023".into(),
            },
        }
    }
}

impl From<Person> for Beneficiary {
    fn from(person: Person) -> Beneficiary {
        Beneficiary {
            beneficiary_person: vec![person],
        }
    }
}

impl Person {
    /// Those that [`Person::has`] can find.
    pub const ELEMENTS: [&str; 7] = [
        "name",
        "geographicAddress",
        "nationalIdentification",
        "customerIdentification",
        "dateAndPlaceOfBirth",
        "countryOfResidence",
        "countryOfRegistration",
    ];

    /// A customer, by its name as one piece and its pseudonym. Nothing is cut to fit, so a name that is too long gives no person.
    pub fn of_customer(pseudonym: &str, name: Option<&str>) -> Option<Person> {
        let name_identifier = vec![NaturalPersonNameId {
            primary_identifier: name?.to_owned().try_into().ok()?,
            secondary_identifier: None,
            natural_person_name_identifier_type: NaturalPersonNameType::Legl,
        }];
        Some(Person {
            natural_person: Some(NaturalPerson {
                name: NaturalPersonName { name_identifier },
                customer_identification: pseudonym.to_owned().try_into().ok(),
                ..NaturalPerson::default()
            }),
            legal_person: None,
            account_number: vec![Max512Text(pseudonym.into())],
        })
    }

    pub fn with_account(self, number: &str) -> Person {
        Person {
            account_number: vec![Max512Text(number.into())],
            ..self
        }
    }

    pub fn legal_name(&self) -> Option<String> {
        if let Some(person) = &self.legal_person {
            let mut names = person.name.name_identifier.iter();
            let name =
                names.find(|it| it.legal_person_name_identifier_type == LegalPersonNameType::Legl);
            return Some(name?.legal_person_name.0.clone());
        }
        let mut names = self.natural_person.as_ref()?.name.name_identifier.iter();
        let name = names
            .find(|it| it.natural_person_name_identifier_type == NaturalPersonNameType::Legl)?;
        Some(match &name.secondary_identifier {
            Some(given) => format!("{} {}", given.0, name.primary_identifier.0),
            None => name.primary_identifier.0.clone(),
        })
    }

    /// Each of its names, and whether that agrees with `name`.
    pub fn compare_names(&self, name: &str) -> Vec<(String, bool)> {
        let legal = (self.legal_person.iter()).flat_map(|person| &person.name.name_identifier);
        let natural = (self.natural_person.iter()).flat_map(|person| &person.name.name_identifier);
        let natural = natural.map(|it| {
            let given = it.secondary_identifier.as_ref().map_or("", |it| &it.0);
            (given, &it.primary_identifier.0)
        });
        let compare = |(given, family)| {
            // Both orders, for the scripts in which a name is written without spaces.
            let (own, turned) = (format!("{given} {family}"), format!("{family} {given}"));
            let agrees = names_agree(&own, name) || names_agree(&turned, name);
            (own, agrees)
        };
        let all = natural.chain(legal.map(|it| ("", &it.legal_person_name.0)));
        all.map(compare).collect()
    }

    /// Whether any of its names agrees with `name`.
    pub fn answers_to(&self, name: &str) -> bool {
        self.compare_names(name).iter().any(|(_, agrees)| *agrees)
    }

    /// Whether it has an element such as `dateAndPlaceOfBirth`.
    pub fn has(&self, element: &str) -> bool {
        let fields = serde_json::json!([self.natural_person, self.legal_person]);
        fields[0].get(element).or(fields[1].get(element)).is_some()
    }

    /// The constraints on either party.
    pub fn check(&self) -> Result<(), ApiError> {
        let addresses = match (&self.natural_person, &self.legal_person) {
            (Some(person), None) => {
                let birth = person.date_and_place_of_birth.as_ref();
                let today = &timestamp(now_ms())[..10];
                let is_born = birth.is_none_or(|birth| birth.date_of_birth.0.as_str() < today);
                require(is_born, "a date of birth in the past (C2)")?;
                &person.geographic_address
            }
            (None, Some(person)) => {
                let mut identification = person.national_identification.iter();
                identification.try_for_each(NationalIdentification::check_as_legal_persons)?;
                &person.geographic_address
            }
            _ => return require(false, "either naturalPerson or legalPerson"),
        };
        require(self.legal_name().is_some(), "a name of type LEGL (C5, C6)")?;
        require(
            addresses.iter().all(GeographicAddress::is_complete),
            "in each address, 1 to 7 lines or else a street with a building (C8)",
        )?;
        let size = serde_json::to_vec(self).map_or(usize::MAX, |json| json.len());
        let added = self.account_number.first().map_or(0, |_| ACCOUNT_BYTES);
        require(
            size <= MAX_PERSON_BYTES + added,
            "to fit in 2,048 bytes of JSON",
        )
    }

    /// A name alone does not identify a sender.
    pub fn check_as_originator(&self) -> Result<(), ApiError> {
        self.check()?;
        let has_address = match &self.legal_person {
            Some(person) => {
                let mut addresses = person.geographic_address.iter();
                addresses.any(|address| address.address_type == AddressType::Geog)
            }
            None => self.has("geographicAddress"),
        };
        let others = [
            "customerIdentification",
            "nationalIdentification",
            "dateAndPlaceOfBirth",
        ];
        require(
            has_address || others.iter().any(|element| self.has(element)),
            "as an originator, an address, an identification or a date of birth (C1, C4)",
        )
    }
}

impl GeographicAddress {
    fn is_complete(&self) -> bool {
        let has_building = self.building_name.is_some() || self.building_number.is_some();
        match self.address_line.len() {
            0 => self.street_name.is_some() && has_building,
            lines => lines <= 7,
        }
    }
}

impl NationalIdentification {
    fn check_as_legal_persons(&self) -> Result<(), ApiError> {
        use NationalIdentifierType::{Leix, Misc, Raid, Txid};
        let kind = self.national_identifier_type;
        require(
            matches!(kind, Raid | Misc | Leix | Txid),
            "as a legal person, an identifier of type RAID, MISC, LEIX or TXID (C7)",
        )?;
        require(
            self.country_of_issue.is_none()
                && self.registration_authority.is_none() == (kind == Leix),
            "as a legal person, no countryOfIssue, and a registrationAuthority unless it has an LEI (C9)",
        )?;
        require(
            kind != Leix || is_lei(&self.national_identifier.0),
            "an LEI with the right check digits (C11)",
        )
    }
}

/// A legal entity identifier (ISO 17442) leaves 1 when divided by 97, with A read as 10, B as 11 and so on.
fn is_lei(text: &str) -> bool {
    let remainder = text.chars().try_fold(0, |so_far, letter| {
        let value = letter.to_digit(36).filter(|_| !letter.is_lowercase())?;
        Some((so_far * if value < 10 { 10 } else { 100 } + value) % 97)
    });
    text.len() == 20 && remainder == Some(1)
}

fn require(is_met: bool, what: &str) -> Result<(), ApiError> {
    let refusal = || ErrorCode::BadRequest.because(format!("an IVMS101 person needs {what}"));
    is_met.then_some(()).ok_or_else(refusal)
}
