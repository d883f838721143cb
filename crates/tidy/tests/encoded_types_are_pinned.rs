//! Borsh lays out a type's bytes in the order of its declaration, so moving a field or a variant changes a format without
//! a word from the compiler. Recorded bytes show that only for the messages and files that happen to have been recorded.
//! This pins the declaration of every such type, and every domain under which something is hashed or signed.
//!
//! If it fails, see `docs/formats.md`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::visit::{self, Visit};
use syn::{Attribute, ExprCall, Fields, ItemEnum, ItemImpl, ItemStruct};

/// The crates whose bytes go to peers and to disk.
const CRATES: [&str; 6] = ["scp", "ledger", "books", "replica", "store", "node"];

/// One line for each struct, variant, hand-written encoder and domain. Which file has it does not matter.
#[derive(Default)]
struct Declarations(BTreeSet<String>);

impl Declarations {
    fn read(&mut self, path: &Path) {
        if path.is_dir() && !path.ends_with("tests") {
            let entries = fs::read_dir(path).unwrap();
            entries.for_each(|entry| self.read(&entry.unwrap().path()));
        } else if path.extension().is_some_and(|ending| ending == "rs") {
            self.visit_file(&syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap());
        }
    }
}

impl Visit<'_> for Declarations {
    fn visit_item_struct(&mut self, item: &ItemStruct) {
        if is_encoded(&item.attrs) {
            (self.0).insert(format!("{}({})\n", item.ident, layout(&item.fields)));
        }
    }

    fn visit_item_enum(&mut self, item: &ItemEnum) {
        if is_encoded(&item.attrs) {
            for (tag, variant) in item.variants.iter().enumerate() {
                let (name, fields) = (&variant.ident, layout(&variant.fields));
                (self.0).insert(format!("{} {tag:02} {name}({fields})\n", item.ident));
            }
        }
    }

    fn visit_item_impl(&mut self, item: &ItemImpl) {
        if matches!(&item.trait_, Some((_, name, _)) if text(name).ends_with("BorshSerialize")) {
            let body = String::from_iter(item.items.iter().map(text));
            (self.0).insert(format!("{} by hand: {body}\n", text(&item.self_ty)));
        }
        visit::visit_item_impl(self, item);
    }

    fn visit_expr_call(&mut self, call: &ExprCall) {
        if text(&call.func) == "Domain::new" {
            self.0.insert(format!("{}\n", text(call)));
        }
        visit::visit_expr_call(self, call);
    }
}

fn text(syntax: &impl ToTokens) -> String {
    syntax.to_token_stream().to_string().replace(' ', "")
}

fn is_encoded(attributes: &[Attribute]) -> bool {
    let mut derives = attributes.iter().filter(|it| it.path().is_ident("derive"));
    derives.any(|derive| text(derive).contains("Borsh"))
}

fn layout(fields: &Fields) -> String {
    let described = fields.iter().map(|field| {
        let options = field.attrs.iter().filter(|it| it.path().is_ident("borsh"));
        let name = field.ident.iter().map(|name| format!("{name}: "));
        String::from_iter(options.map(text).chain(name)) + &text(&field.ty)
    });
    Vec::from_iter(described).join(", ")
}

#[test]
fn to_the_declarations_of_the_last_release() {
    let tidy = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut found = Declarations::default();
    for name in CRATES {
        found.read(&tidy.with_file_name(name).join("src"));
    }
    let path = tidy.join("tests/pinned_types.txt");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        fs::write(&path, String::from_iter(found.0.clone())).unwrap();
    }
    let pinned = fs::read_to_string(path).unwrap();
    let pinned = BTreeSet::from_iter(pinned.split_inclusive('\n').map(String::from));
    let gone = String::from_iter(pinned.difference(&found.0).cloned());
    let new = String::from_iter(found.0.difference(&pinned).cloned());
    assert!(
        found.0 == pinned,
        "these are gone:\n{gone}and these are new:\n{new}"
    );
}
