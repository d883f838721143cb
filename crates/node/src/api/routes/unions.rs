//! Writing tagged unions in the one way that generators of clients understand.
//!
//! A struct that flattens an enum is derived as `allOf: [oneOf: […], the other fields]`. Some generators drop such a
//! schema, and their clients then read a confirmed payment as nothing at all. The same thing can be said as a `oneOf` of
//! whole objects, each with a name of its own, such as `AnswerConfirmed`.

use std::collections::BTreeMap;

use utoipa::openapi::schema::{Discriminator, Object, OneOf, Schema};
use utoipa::openapi::{Ref, RefOr};

/// The field that tells the variants apart.
const TAG: &str = "status";

type Schemas = BTreeMap<String, RefOr<Schema>>;

pub(super) fn spell_out(schemas: &mut Schemas) {
    merge_shared_fields(schemas);
    name_nested_records(schemas);
}

/// A variant such as `{"set_issuer": {…}}` has a record without a name, which some generators trip over.
fn name_nested_records(schemas: &mut Schemas) {
    let mut named = Schemas::new();
    for (name, schema) in schemas.iter_mut() {
        let RefOr::T(Schema::OneOf(union)) = schema else {
            continue;
        };
        let fields = union.items.iter_mut().filter_map(|item| match item {
            RefOr::T(Schema::Object(variant)) => Some(&mut variant.properties),
            _ => None,
        });
        for (field, value) in fields.flatten() {
            if matches!(value, RefOr::T(Schema::Object(record)) if !record.properties.is_empty()) {
                let record_name = format!("{name}{}", camel_case(field));
                let reference = Ref::from_schema_name(&record_name).into();
                named.insert(record_name, std::mem::replace(value, reference));
            }
        }
    }
    schemas.extend(named);
}

fn merge_shared_fields(schemas: &mut Schemas) {
    for name in Vec::from_iter(schemas.keys().cloned()) {
        let Some(Flattened {
            enum_name,
            mut union,
            shared,
        }) = flattened(schemas, &name)
        else {
            continue;
        };
        let mut discriminator = Discriminator::new(TAG);
        for item in &mut union.items {
            let RefOr::T(Schema::Object(variant)) = item else {
                continue;
            };
            let Some(tag) = tag_of(variant) else {
                continue;
            };
            variant.properties.extend(shared.properties.clone());
            variant.required.extend(shared.required.clone());
            let variant_name = format!("{name}{}", camel_case(&tag));
            let reference = Ref::from_schema_name(&variant_name);
            discriminator
                .mapping
                .insert(tag, reference.ref_location.clone());
            schemas.insert(variant_name, std::mem::replace(item, reference.into()));
        }
        union.discriminator = Some(discriminator);
        schemas.insert(name, Schema::OneOf(union).into());
        schemas.remove(&enum_name);
    }
}

struct Flattened {
    enum_name: String,
    union: OneOf,
    /// The struct's other fields.
    shared: Object,
}

fn flattened(schemas: &Schemas, name: &str) -> Option<Flattened> {
    let RefOr::T(Schema::AllOf(all)) = schemas.get(name)? else {
        return None;
    };
    let [RefOr::Ref(reference), RefOr::T(Schema::Object(shared))] = &all.items[..] else {
        return None;
    };
    let enum_name = reference.ref_location.rsplit('/').next()?;
    let RefOr::T(Schema::OneOf(union)) = schemas.get(enum_name)? else {
        return None;
    };
    Some(Flattened {
        enum_name: enum_name.into(),
        union: union.clone(),
        shared: shared.clone(),
    })
}

fn tag_of(variant: &Object) -> Option<String> {
    let RefOr::T(Schema::Object(tag)) = variant.properties.get(TAG)? else {
        return None;
    };
    Some(tag.enum_values.as_ref()?.first()?.as_str()?.into())
}

fn camel_case(snake_case: &str) -> String {
    snake_case
        .split('_')
        .map(|word| word[..1].to_uppercase() + &word[1..])
        .collect()
}
