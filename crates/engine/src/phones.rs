//! Who has which phone number. No ledger says that, so it comes from the private log.
//!
//! A claim counts only while its customer's profile has the claim's hash. So claims are never taken back here, and those from a
//! fetch and from newer pages can be joined in any order.

use hashbrown::{HashMap, HashSet};
use trellis_books::rows::Phone;
use trellis_books::{Table, Text};
use trellis_ledger::Hash;
use trellis_pages::Claim;

pub struct Phones {
    numbers: HashMap<Text, Claims>,
    /// The contacts whose keys have come lately.
    contacts: HashSet<Hash>,
    /// It rises when all is forgotten. A fetch from before may lack a claim that came meanwhile.
    era: u64,
    most: usize,
}

#[derive(Default)]
struct Claims {
    list: Vec<(Text, Hash)>,
    /// The folder has been asked.
    is_whole: bool,
}

impl Claims {
    fn add(&mut self, claim: (Text, Hash)) {
        if !self.list.contains(&claim) {
            self.list.push(claim);
        }
    }
}

impl Phones {
    pub fn new(most: usize) -> Phones {
        Phones {
            numbers: HashMap::new(),
            contacts: HashSet::new(),
            era: 0,
            most,
        }
    }

    pub fn era(&self) -> u64 {
        self.era
    }

    /// If not, the folder may or may not have it.
    pub fn has_contact(&self, details: &Hash) -> bool {
        self.contacts.contains(details)
    }

    pub fn take_claims(&mut self, claims: Vec<Claim>) {
        for claim in claims {
            self.contacts.insert(claim.details);
            if let Some(number) = claim.phone {
                let claims = self.numbers.entry(number).or_default();
                claims.add((claim.customer, claim.details));
            }
        }
    }

    pub fn take_fetched(&mut self, era: u64, found: Vec<(Text, Vec<(Text, Hash)>)>) {
        for (number, list) in found.into_iter().filter(|_| era == self.era) {
            let claims = self.numbers.entry(number).or_default();
            list.into_iter().for_each(|it| claims.add(it));
            claims.is_whole = true;
        }
    }

    /// Loads those of the wanted numbers that it knows. Returns whether there were any.
    pub fn fill(&self, table: &mut Table<Phone>, some_are_lost: bool) -> bool {
        table.load_some(|number| {
            let claims = self.numbers.get(number).filter(|it| it.is_whole)?;
            Some(Phone {
                number: number.clone(),
                claims: claims.list.clone(),
                some_are_lost,
            })
        })
    }

    pub fn is_full(&self) -> bool {
        self.numbers.len().max(self.contacts.len()) > self.most
    }

    pub fn forget(&mut self) {
        self.numbers.clear();
        self.contacts.clear();
        self.era += 1;
    }
}
