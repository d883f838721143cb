//! The audit log against someone who can write to the database, but lacks the seed.

use super::*;
use crate::books::audit_chain::Chain;
use crate::books::audit_log::AuditLog;
use crate::test_network::{NORTH, Network};

struct Fixture {
    folder: tempfile::TempDir,
    books: Books,
}

impl Fixture {
    async fn new() -> Fixture {
        let (folder, net) = (tempfile::tempdir().unwrap(), Network::new(1));
        let (file, seed) = (folder.path().join("books.sqlite"), NORTH.seed(0));
        let books = Books::open_unserved(
            file.to_str().unwrap(),
            &seed,
            net.genesis.clone(),
            net.empty_head(NORTH),
        );
        Fixture {
            books: books.await.unwrap(),
            folder,
        }
    }

    /// As the gateway called `gateway`, which has an anchor of its own.
    async fn log(&mut self, gateway: &str, action: &str) {
        let anchor = self.folder.path().join(gateway);
        self.books.putting_back.chain = Chain::new(&self.books.database, self.books.keys(), anchor);
        self.books.audit_log = AuditLog::new(self.books.putting_back.clone(), "north", true);
        let written = self.books.audit(gateway, action, &serde_json::Value::Null);
        written.await.unwrap();
    }

    async fn tamper(&self, statements: &[&str]) {
        let mut session = self.books.database.write().await.unwrap();
        for sql in statements {
            session.execute(sql, vec![]).await.unwrap();
        }
    }

    async fn is_intact(&self) -> bool {
        self.books.check_audit().await.unwrap().intact
    }
}

#[tokio::test]
async fn one_gateways_entry_cannot_be_replaced_by_anothers() {
    let mut fixture = Fixture::new().await;
    for gateway in ["one", "two", "one", "two"] {
        fixture.log(gateway, "paid").await;
    }
    fixture.log("one", "lifted a block").await;
    assert!(fixture.is_intact().await);
    let remove = [
        "CREATE TABLE kept AS SELECT hash AS removed, hash AS other FROM audit WHERE sequence = 5",
        "DELETE FROM audit WHERE sequence = 5",
    ];
    fixture.tamper(&remove).await;
    for _ in 0..2 {
        fixture.log("two", "paid").await;
    }
    // The first gateway is shown its anchor, for just as long as it takes to write an entry.
    let show = [
        "UPDATE kept SET other = (SELECT hash FROM audit WHERE sequence = 5)",
        "UPDATE audit SET hash = (SELECT removed FROM kept) WHERE sequence = 5",
    ];
    fixture.tamper(&show).await;
    fixture.log("one", "paid").await;
    let hide = "UPDATE audit SET hash = (SELECT other FROM kept) WHERE sequence = 5";
    fixture.tamper(&[hide]).await;
    assert!(!fixture.is_intact().await);
}

#[tokio::test]
async fn a_gateway_that_was_long_idle_finds_no_fault_with_its_twins_entries() {
    let mut fixture = Fixture::new().await;
    fixture.log("one", "started").await;
    fixture.log("two", "started").await;
    let paid = |_| fixture.books.audit("two", "paid", &serde_json::Value::Null);
    let written = futures_util::future::try_join_all((0..2_500).map(paid));
    written.await.unwrap();
    fixture.log("one", "paid").await;
    assert!(fixture.is_intact().await);
}

#[tokio::test]
async fn no_entry_can_be_added_before_the_first() {
    let mut fixture = Fixture::new().await;
    fixture.log("one", "started").await;
    let add = [
        "PRAGMA ignore_check_constraints = ON",
        "INSERT INTO audit SELECT 0, time_ms, 'token boss', 'allowed it', detail, hash FROM audit",
    ];
    fixture.tamper(&add).await;
    assert!(!fixture.is_intact().await);
}
