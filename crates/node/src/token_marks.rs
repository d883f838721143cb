//! Empty files that say that the API has required tokens, so that revoking the last one never opens it to everyone.

use std::fs::{self, File};
use std::io;
use std::path::{self, Path, PathBuf};

use crate::api_config::Tokens;
use crate::{DataFolder, NodeConfig};

pub(crate) struct TokenMarks {
    in_data: PathBuf,
    /// For when the data folder is lost. They lie beside the configuration and the vote mark, where the node may write.
    copies: Vec<PathBuf>,
}

impl TokenMarks {
    pub fn of(
        config: &NodeConfig,
        folder: &DataFolder,
        key: trellis_ledger::PublicKey,
    ) -> TokenMarks {
        let beside_config = config.file.iter().map(|it| it.with_extension("tokens"));
        let beside_vote_mark = config.vote_mark_folder().join(format!("{key}.tokens"));
        TokenMarks {
            in_data: folder.tokens_mark(),
            copies: beside_config.chain([beside_vote_mark]).collect(),
        }
    }

    /// What applied when the node last ran.
    pub fn remembered(&self) -> io::Result<Tokens> {
        Ok(
            match self.in_data.try_exists()? || self.copies.iter().any(|it| it.exists()) {
                true => Tokens::Required(Vec::new()),
                false => Tokens::NotRequired,
            },
        )
    }

    pub fn remember(&self, tokens: &Tokens) -> io::Result<()> {
        let Tokens::Required(clients) = tokens else {
            return Ok(());
        };
        let copies = Vec::from_iter(self.copies.iter().filter(|it| make(it).is_ok()));
        if clients.is_empty() {
            tracing::warn!(
                "the API requires a token, and `[[api.clients]]` lists none; add one, or to open the API, set `require_tokens = false`, delete {} and its copies {copies:?}, and restart",
                self.in_data.display()
            );
        }
        make(&self.in_data)
    }
}

fn make(mark: &Path) -> io::Result<()> {
    if !mark.try_exists()? {
        let mark = path::absolute(mark)?;
        let folder = mark.parent().unwrap_or(&mark);
        fs::create_dir_all(folder)?;
        File::create(&mark)?.sync_all()?;
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}
