//! Files that say whether the API has required tokens, so that neither revoking the last one nor losing a disk opens it to everyone.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{self, Path, PathBuf};

use trellis_ledger::PublicKey;

use crate::api_config::Tokens;
use crate::{DataFolder, NodeConfig};

/// The text of a mark that `require_tokens = false` undoes. One of a node that has had a client is empty.
const PRECAUTION: &str = "No client has been listed here.\n";

pub(crate) struct TokenMarks {
    in_data: PathBuf,
    /// For when the data folder is lost. They lie beside the configuration and the vote mark, where the node may write.
    copies: Vec<PathBuf>,
    /// The opposite of the others. It counts only if the node can remove it.
    open: Option<PathBuf>,
    /// The node has nothing but its configuration, which does not say whether it required tokens on the machine that it has lost.
    is_in_doubt: bool,
    is_opened_by_setting: bool,
}

impl TokenMarks {
    /// For a node whose store has not been opened yet.
    pub fn of(config: &NodeConfig, folder: &DataFolder, key: PublicKey) -> TokenMarks {
        let beside_config = config.file.iter().map(|it| it.with_extension("tokens"));
        let beside_vote_mark = config.vote_mark_folder().join(format!("{key}.tokens"));
        let open = config.file.as_deref().map(NodeConfig::open_mark);
        let store = fs::read_dir(DataFolder::store_in(&config.data));
        let is_known_here = store.is_ok_and(|mut files| files.next().is_some())
            || config.own_vote_mark(key).exists()
            || open.as_deref().is_none_or(is_revocable);
        TokenMarks {
            in_data: folder.tokens_mark(),
            copies: beside_config.chain([beside_vote_mark]).collect(),
            open,
            is_in_doubt: !is_known_here && !config.api.open_test_network,
            is_opened_by_setting: config.api.require_tokens == Some(false),
        }
    }

    fn all(&self) -> impl Iterator<Item = &PathBuf> {
        self.copies.iter().chain([&self.in_data])
    }

    fn has_had_a_client(&self) -> bool {
        let is_precaution = |it| fs::read(it).is_ok_and(|text| text == PRECAUTION.as_bytes());
        self.all().any(|it| it.exists() && !is_precaution(it))
    }

    /// What applied when the node last ran.
    pub fn remembered(&self) -> io::Result<Tokens> {
        let is_marked = self.in_data.try_exists()? || self.copies.iter().any(|it| it.exists());
        let is_wary = (is_marked || self.is_in_doubt) && !self.is_opened_by_setting;
        Ok(match is_wary || self.has_had_a_client() {
            true => Tokens::Required(Vec::new()),
            false => Tokens::NotRequired,
        })
    }

    pub fn remember(&self, tokens: &Tokens) -> io::Result<()> {
        let Tokens::Required(clients) = tokens else {
            self.all().for_each(|it| _ = fs::remove_file(it));
            self.open.iter().for_each(|it| _ = write(it, ""));
            return Ok(());
        };
        self.open.iter().for_each(|it| _ = fs::remove_file(it));
        let is_precaution = clients.is_empty() && !self.has_had_a_client();
        let text = if is_precaution { PRECAUTION } else { "" };
        let copies = Vec::from_iter(self.copies.iter().filter(|it| write(it, text).is_ok()));
        if is_precaution {
            tracing::warn!(
                "the API requires a token, as it does behind a proxy or on a new machine, and `[[api.clients]]` lists none; add one, or to open the API, set `require_tokens = false` and restart"
            );
        } else if clients.is_empty() {
            tracing::warn!(
                "the API requires a token, and `[[api.clients]]` lists none; add one, or to open the API, set `require_tokens = false`, delete {} and its copies {copies:?}, and restart",
                self.in_data.display()
            );
        }
        write(&self.in_data, text)
    }
}

/// Whether the mark is there, and the first token would have removed it. Only trying shows that, and a crash meanwhile closes the API.
fn is_revocable(open: &Path) -> bool {
    fs::remove_file(open).is_ok() && write(open, "").is_ok()
}

fn write(mark: &Path, text: &str) -> io::Result<()> {
    if fs::read(mark).is_ok_and(|it| it == text.as_bytes()) {
        return Ok(());
    }
    let mark = path::absolute(mark)?;
    let folder = mark.parent().unwrap_or(&mark);
    fs::create_dir_all(folder)?;
    let mut file = File::create(&mark)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    File::open(folder)?.sync_all()
}
