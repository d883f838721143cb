//! Where the history under audit comes from. `None` means that it should be there and is not.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::runtime::Runtime;
use trellis_client::api::ErrorCode;
use trellis_client::{Client, ClientError};
use trellis_ledger::{Genesis, Ledger, Seal, SecretKey};
use trellis_node::{DataFolder, open_archive};
use trellis_replica::History;
use trellis_store::{
    Archive, ArchivedHistory, Folder, OpenError, Options, read_genesis, read_history,
};

use crate::remote::Access;

/// How long a node may put off one ledger.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);

pub struct Source {
    pub genesis: Arc<Genesis>,
    /// As it was when the audit began.
    pub tip: u64,
    /// Set if it is an archive alone.
    pub archive: Option<Arc<dyn Archive>>,
    kind: Kind,
}

enum Kind {
    /// A data folder or an archive.
    Stored {
        history: Arc<dyn History>,
        _lock: Option<DataFolder>,
    },
    Api {
        client: Box<Client>,
        runtime: Runtime,
    },
}

impl Source {
    pub fn open(source: &str, archive: Option<String>, access: &Access) -> Result<Source> {
        let has = |folder| Path::new(source).join(folder).is_dir();
        if source.starts_with("s3://")
            || ["genesis-outputs", "ledgers", "marks"].into_iter().any(has)
        {
            Source::archive(source)
        } else if source.contains("://") {
            Source::api(access.client(source)?)
        } else {
            Source::folder(source.as_ref(), archive)
        }
    }

    fn archive(location: &str) -> Result<Source> {
        let archive = open_archive(location)?;
        let history = Arc::new(ArchivedHistory::open(archive.clone())?);
        Ok(Source {
            archive: Some(archive),
            genesis: history.genesis(),
            tip: history.last_named()?,
            kind: Kind::Stored {
                history,
                _lock: None,
            },
        })
    }

    fn api(client: Client) -> Result<Source> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let genesis = Arc::new(runtime.block_on(client.genesis())?);
        let tip = runtime.block_on(client.latest_ledger())?.header.sequence;
        Ok(Source {
            genesis,
            tip,
            archive: None,
            kind: Kind::Api {
                client: Box::new(client),
                runtime,
            },
        })
    }

    fn folder(path: &Path, location: Option<String>) -> Result<Source> {
        let store = DataFolder::store_in(path);
        ensure!(
            store.is_dir(),
            "{} is no node's data folder; name the one that has `store` in it",
            path.display()
        );
        let genesis = read_genesis(Arc::new(Folder::new(store)?))?.ok_or(OpenError::NoGenesis)?;
        let folder = DataFolder::open(path, genesis.hash())
            .context("a running node is audited through its API")?;
        let archive = location.as_deref().map(open_archive).transpose()?;
        let options = Options {
            archive: archive.map(|archive| archive as Arc<dyn Archive>),
            ..Options::new(&SecretKey::from_seed(rand::random()))
        };
        let history = read_history(folder.disk()?, options)?;
        Ok(Source {
            genesis: history.genesis(),
            tip: history.tip(),
            archive: None,
            kind: Kind::Stored {
                history,
                _lock: Some(folder),
            },
        })
    }

    pub fn chunk(&self, index: u64) -> Result<Option<Vec<u8>>> {
        Ok(match &self.kind {
            Kind::Stored { history, .. } => history.genesis_chunk(index)?,
            Kind::Api { client, runtime } => {
                Some(runtime.block_on(client.genesis_chunk(index))?.into())
            }
        })
    }

    pub fn ledger(&self, sequence: u64) -> Result<Option<(Ledger, Vec<Seal>)>> {
        Ok(match &self.kind {
            Kind::Stored { history, .. } => history
                .ledger(sequence)?
                .zip(Some(history.seals(sequence)?)),
            Kind::Api { client, runtime } => {
                let (bytes, sealed) = runtime.block_on(once_held(async || {
                    tokio::try_join!(client.ledger_bytes(sequence), client.seals(sequence))
                }))?;
                borsh::from_slice(&bytes).ok().zip(Some(sealed.seals))
            }
        })
    }
}

/// A node that has caught up by a snapshot serves at once, and only then fetches the ledgers that it skipped.
async fn once_held<T>(ask: impl AsyncFn() -> Result<T, ClientError>) -> Result<T, ClientError> {
    let began = Instant::now();
    loop {
        match ask().await {
            Err(ClientError::Api(it))
                if it.code == ErrorCode::TryLater && began.elapsed() < PATIENCE =>
            {
                tokio::time::sleep(PAUSE).await
            }
            reply => return reply,
        }
    }
}

#[tokio::test]
async fn an_audit_waits_for_a_ledger_that_the_node_is_still_fetching() {
    let replies = std::cell::RefCell::new(vec![ErrorCode::NotFound, ErrorCode::TryLater]);
    let ask = async || Err::<(), _>(replies.borrow_mut().pop().unwrap().because("no").into());
    let last = once_held(ask).await;
    assert!(matches!(last, Err(ClientError::Api(it)) if it.code == ErrorCode::NotFound));
}
