//! The files of customers that `import` and `reconcile --customers` read. Each is checked whole before anything is done.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use trellis_gateway::config::Config;
use trellis_gateway::phone_prefix::without_trunk_zero;
use trellis_gateway::sheet::{
    Row, Sheet, is_placeholder, is_reformatted_number, is_word_for_total,
};
use trellis_gateway::typed::phone_number;
use trellis_gateway::{CustomerDetails, Operator, check_id};

const COLUMNS: [&str; 4] = ["id", "phone", "name", "accepts_remittances"];
const CUSTOMERS_IN_A_PART: usize = 2_000;
/// So that the wait for a ledger, a second between regions, leaves the database something to do.
const PARTS_AT_ONCE: usize = 10;
const REFORMATTED: &str =
    "may be a number that was saved in another form; format the column as text";

struct Listed {
    line: usize,
    id: String,
    details: CustomerDetails,
}

pub async fn import(config: &Config, file: &Path, sweep: bool, user: &str) -> Result<()> {
    let refused = || format!("nothing was imported from {}", file.display());
    let customers = read_customers(file).with_context(refused)?;
    let operator = Operator::start(config).await?;
    check_new_ids(&operator, &customers)
        .await
        .with_context(refused)?;
    for part in customers.chunks(CUSTOMERS_IN_A_PART) {
        check_phones_are_free(&operator, part)
            .await
            .with_context(refused)?;
    }
    let former_prefix = operator.key_prefix().await?;
    let imported = import_all(&operator, &customers, sweep, user).await;
    if let (None, Ok(Some(prefix))) = (former_prefix, operator.key_prefix().await) {
        eprintln!(
            "These books have forgotten payments from before their account, so each new idempotency key must now begin with {prefix}\n\
             Set the customers' blocks and limits again, and see docs/gateway/upgrade.md"
        );
    }
    imported
}

async fn import_all(
    operator: &Operator,
    customers: &[Listed],
    sweep: bool,
    user: &str,
) -> Result<()> {
    println!("id,address");
    let parts = stream::iter(customers.chunks(CUSTOMERS_IN_A_PART));
    let mut imported = parts
        .map(|part| import_part(operator, part, user))
        .buffered(PARTS_AT_ONCE);
    while let Some(lines) = imported.try_next().await? {
        print!("{lines}");
    }
    let finish = async {
        // First, since forgotten keys must be barred before a gateway starts.
        if sweep {
            let ids = || customers.iter().map(|it| it.id.as_str());
            operator.bar_forgotten_keys(ids()).await?;
            operator.sweep(ids()).await?;
        }
        operator.await_spare_copy().await
    };
    finish
        .await
        .context("all were imported, and it is safe to run this again")
}

/// Returns the lines to print.
async fn import_part(operator: &Operator, part: &[Listed], user: &str) -> Result<String> {
    let detail = json!({ "customers": Value::from_iter(part.iter().map(Listed::logged)) });
    operator
        .office
        .announce(user, "imported customers", &detail)
        .await?;
    let given = part.iter().map(|it| (it.id.clone(), it.details.clone()));
    let addresses = operator.import(given.collect()).await.with_context(|| {
        let line = part[0].line;
        format!("the import stopped at line {line}, and it is safe to run it again")
    })?;
    let lines = part.iter().zip(addresses);
    Ok(lines
        .map(|(it, key)| format!("{},{}\n", it.id, key.address()))
        .collect())
}

/// The firm's own records may have any other columns. An id that is read wrongly gives another address, which is
/// empty, so the books would seem to match.
pub fn read_ids(file: &Path) -> Result<Vec<String>> {
    let read = || {
        let sheet = Sheet::open(&std::fs::read(file)?, "id")?;
        let (place, mut ids) = (sheet.key, BTreeSet::new());
        for row in sheet {
            let Row { line, cells, .. } = row?;
            check_id(&cells[place]).with_context(|| format!("line {line}"))?;
            ensure!(
                !is_reformatted_number(&cells[place]),
                "line {line}: {} {REFORMATTED}",
                cells[place]
            );
            ids.insert(cells[place].clone());
        }
        ensure!(!ids.is_empty(), "it lists no customer");
        Ok(Vec::from_iter(ids))
    };
    read().with_context(|| format!("cannot read customers from {}", file.display()))
}

fn read_customers(file: &Path) -> Result<Vec<Listed>> {
    let sheet = Sheet::open(&std::fs::read(file)?, "id")?;
    let places = sheet.columns(COLUMNS)?;
    let (mut customers, mut first_lines) = (Vec::new(), HashMap::new());
    for row in sheet {
        let row = row?;
        let (line, cells) = (row.line, row.cells_at(places));
        let listed = Listed::read(line, cells).with_context(|| format!("line {line}"))?;
        // No id looks like a phone number.
        for name in [&listed.id].into_iter().chain(listed.phone()) {
            if let Some(first) = first_lines.insert(name.clone(), line) {
                bail!("line {line}: {name} is on line {first} too");
            }
        }
        customers.push(listed);
    }
    Ok(customers)
}

/// What a spreadsheet may have made up is an id only if the books have it already.
async fn check_new_ids(operator: &Operator, customers: &[Listed]) -> Result<()> {
    for Listed { line, id, .. } in customers {
        let doubt = match id {
            _ if is_reformatted_number(id) => REFORMATTED,
            _ if is_word_for_total(id) => "may begin a row of totals; take that out",
            _ if is_placeholder(id) => "may stand for an id that is missing; fill that in",
            _ => continue,
        };
        ensure!(
            operator.has_customer(id).await?,
            "line {line}: {id} {doubt}. If it is a customer's id, first create that one through the API"
        );
    }
    Ok(())
}

async fn check_phones_are_free(operator: &Operator, customers: &[Listed]) -> Result<()> {
    let phones = customers.iter().filter_map(Listed::phone);
    let owners = operator.phone_owners(phones.collect()).await?;
    for listed in customers {
        let found = listed.phone().and_then(|it| owners.get_key_value(it));
        if let Some((phone, owner)) = found.filter(|(_, owner)| **owner != listed.id) {
            let line = listed.line;
            bail!("line {line}: the customer {owner} has {phone}; take it from that one first");
        }
    }
    Ok(())
}

impl Listed {
    /// An empty cell leaves that detail as it is.
    fn read(line: usize, [id, phone, name, accepts]: [&str; 4]) -> Result<Listed> {
        check_id(id)?;
        ensure!(
            !is_placeholder(name),
            "{name} may stand for a name that is missing; leave the cell empty"
        );
        let stated = |text: String| (!text.is_empty()).then_some(Some(text));
        let details = CustomerDetails {
            phone: stated(phone_number(phone).unwrap_or(phone.into())),
            name: stated(name.into()),
            accepts_remittances: match &*accepts.to_lowercase() {
                "" => None,
                "true" | "yes" | "y" | "1" => Some(true),
                "false" | "no" | "n" | "0" => Some(false),
                _ => bail!("accepts_remittances is {accepts:?}; write true or false"),
            },
        };
        details.check()?;
        if let Some(number) = without_trunk_zero(phone) {
            bail!(
                "{phone} has a zero after its country code, which is dialled only within that country; write {number}"
            );
        }
        let id = id.into();
        Ok(Listed { line, id, details })
    }

    fn phone(&self) -> Option<&String> {
        self.details.phone.as_ref()?.as_ref()
    }

    fn logged(&self) -> Value {
        let Listed { id, details, .. } = self;
        json!({ "id": id, "phone": details.phone, "name": details.name, "accepts_remittances": details.accepts_remittances })
    }
}
