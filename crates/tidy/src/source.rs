//! Reading a crate's modules, and resolving the names in them to the modules that define them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{Attribute, Expr, ExprLit, Item, ItemMod, Lit, UseTree, Visibility};

/// From the crate's root, which is the empty path.
pub(crate) type ModulePath = Vec<String>;
/// A path as it is written in the source, such as `super::log::Reader`.
type WrittenPath = Vec<String>;

/// Re-exports are followed this far, which ends the search where two globs import each other.
const MAX_REEXPORTS: usize = 8;

#[derive(Default)]
pub(crate) struct Crate {
    modules: BTreeMap<ModulePath, Module>,
}

#[derive(Default)]
struct Module {
    defines: BTreeSet<String>,
    imports: BTreeMap<String, WrittenPath>,
    globs: Vec<WrittenPath>,
    mentions: BTreeSet<WrittenPath>,
}

impl Crate {
    pub fn read(root_file: &Path) -> Crate {
        let mut source = Crate::default();
        let folder = root_file.parent().expect("a file is in a folder");
        source.add(Vec::new(), &parse(root_file), folder);
        source
    }

    /// Pairs of a module and another that it uses.
    pub fn dependencies(&self) -> BTreeSet<(ModulePath, ModulePath)> {
        let mut pairs = BTreeSet::new();
        for (user, module) in &self.modules {
            let used = module
                .mentions
                .iter()
                .filter_map(|path| self.resolve(user, path, 0));
            pairs.extend(
                used.filter(|used| used != user)
                    .map(|used| (user.clone(), used)),
            );
        }
        pairs
    }

    /// `folder` is where the module's children have their files.
    fn add(&mut self, path: ModulePath, items: &[Item], folder: &Path) {
        let mut module = Module::default();
        for item in items {
            match item {
                Item::Mod(child) if is_for_tests(&child.attrs) => {}
                Item::Mod(child) => self.add_child(&path, child, folder),
                _ => {
                    module.defines.extend(name_of(item));
                    module.visit_item(item);
                }
            }
        }
        self.modules.insert(path, module);
    }

    fn add_child(&mut self, parent: &[String], child: &ItemMod, folder: &Path) {
        let name = child.ident.to_string();
        let elsewhere = path_of(&child.attrs).map(|path| folder.join(path));
        let (flat, folder) = (folder.join(format!("{name}.rs")), folder.join(&name));
        let items = match &child.content {
            Some((_, items)) => items,
            None if let Some(file) = elsewhere => &parse(&file),
            None if flat.exists() => &parse(&flat),
            None => &parse(&folder.join("mod.rs")),
        };
        self.add([parent, &[name]].concat(), items, &folder);
    }

    /// The module that `path` is, or that defines it. `None` if it is outside the crate, or a local name.
    fn resolve(&self, from: &[String], path: &[String], reexports: usize) -> Option<ModulePath> {
        let Some((first, rest)) = path.split_first() else {
            return Some(from.into());
        };
        let (module, child) = (self.modules.get(from)?, [from, &path[..1]].concat());
        let follow = |import: &[String], rest: &[String]| {
            (reexports < MAX_REEXPORTS)
                .then(|| self.resolve(from, &[import, rest].concat(), reexports + 1))?
        };
        match first.as_str() {
            "crate" => self.resolve(&[], rest, reexports),
            "self" => self.resolve(from, rest, reexports),
            "super" => self.resolve(from.split_last()?.1, rest, reexports),
            // A module and a function may have one name. Further segments mean the module.
            _ if !rest.is_empty() && self.modules.contains_key(&child) => {
                self.resolve(&child, rest, reexports)
            }
            _ if module.defines.contains(first) => Some(from.into()),
            _ if let Some(import) = module.imports.get(first) => follow(import, rest),
            _ if self.modules.contains_key(&child) => Some(child),
            _ => {
                let mut others = module
                    .globs
                    .iter()
                    .filter(|glob| glob.first() != Some(first));
                others.find_map(|glob| follow(glob, path))
            }
        }
    }
}

impl Module {
    fn import(&mut self, mut path: WrittenPath, tree: &UseTree, is_reexport: bool) {
        let (ident, alias) = match tree {
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.import(path, &step.tree, is_reexport);
            }
            UseTree::Group(group) => {
                let each = |tree| self.import(path.clone(), tree, is_reexport);
                return group.items.iter().for_each(each);
            }
            UseTree::Glob(_) => return self.globs.push(path),
            UseTree::Name(name) => (&name.ident, None),
            UseTree::Rename(rename) => (&rename.ident, Some(rename.rename.to_string())),
        };
        if ident != "self" {
            path.push(ident.to_string());
        }
        if !is_reexport {
            self.mentions.insert(path.clone());
        }
        self.imports
            .extend(alias.or(path.last().cloned()).map(|name| (name, path)));
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        if !is_for_tests(&item.attrs) {
            let is_reexport = !matches!(item.vis, Visibility::Inherited);
            self.import(Vec::new(), &item.tree, is_reexport);
        }
    }

    fn visit_path(&mut self, path: &syn::Path) {
        let segments = Vec::from_iter(
            path.segments
                .iter()
                .map(|segment| segment.ident.to_string()),
        );
        // A single word in lower case is most likely a variable. If it is imported, its `use` has been counted.
        if segments.len() > 1 || segments[0].starts_with(char::is_uppercase) {
            self.mentions.insert(segments);
        }
        visit::visit_path(self, path);
    }

    /// `pub(in some::module)` is no use of that module.
    fn visit_visibility(&mut self, _: &Visibility) {}
}

fn parse(file: &Path) -> Vec<Item> {
    let text = std::fs::read_to_string(file).unwrap_or_else(|error| panic!("{file:?}: {error}"));
    let parsed = syn::parse_file(&text).unwrap_or_else(|error| panic!("{file:?}: {error}"));
    parsed.items
}

fn is_for_tests(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|attribute| {
        let list = attribute.meta.require_list();
        list.is_ok_and(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
    })
}

/// The file that a `#[path]` attribute names.
fn path_of(attributes: &[Attribute]) -> Option<String> {
    let attribute = attributes.iter().find(|it| it.path().is_ident("path"))?;
    match &attribute.meta.require_name_value().ok()?.value {
        Expr::Lit(ExprLit {
            lit: Lit::Str(path),
            ..
        }) => Some(path.value()),
        _ => None,
    }
}

fn name_of(item: &Item) -> Option<String> {
    let ident = match item {
        Item::Const(item) => &item.ident,
        Item::Enum(item) => &item.ident,
        Item::Fn(item) => &item.sig.ident,
        Item::Macro(item) => item.ident.as_ref()?,
        Item::Static(item) => &item.ident,
        Item::Struct(item) => &item.ident,
        Item::Trait(item) => &item.ident,
        Item::Type(item) => &item.ident,
        _ => return None,
    };
    Some(ident.to_string())
}
