use std::os::unix::fs::PermissionsExt;

use super::*;

fn details(phone: Option<&str>, accepts_remittances: Option<bool>) -> CustomerDetails {
    CustomerDetails {
        phone: phone.map(|phone| Some(phone.into())),
        name: None,
        accepts_remittances,
    }
}

#[tokio::test]
async fn a_partner_gets_only_so_many_names_that_it_does_not_pay() {
    async fn ask(fixture: &Fixture, firm: &str, payee: &str, now_ms: u64) -> bool {
        let customer = Some(payee).filter(|payee| *payee != "nobody");
        let recorded = fixture
            .books
            .record_inquiry(firm, payee, customer, 2, now_ms);
        recorded.await.unwrap()
    }
    let mut fixture = Fixture::new().await;
    for (firm, payee, is_answered) in [
        ("east", "ann", true),
        ("east", "nobody", true),
        ("east", "desk", false),
        ("east", "ann", true),
        ("west", "ann", true),
        ("west", "nobody", true),
    ] {
        assert_eq!(
            ask(&fixture, firm, payee, 1).await,
            is_answered,
            "{firm} {payee}"
        );
    }
    fixture
        .books
        .announce(&announcement("ann", GIVES))
        .await
        .unwrap();
    let paid = [output(fixture.address("ann"), KES, 100)];
    fixture
        .post(10, &[fixture.payment(&[0], &paid, b"reference")])
        .await;
    assert!(ask(&fixture, "east", "desk", 11).await);
    assert!(!ask(&fixture, "west", "desk", 11).await);
    assert!(ask(&fixture, "west", "desk", 86_400_001).await);
}

#[tokio::test]
async fn an_import_keeps_what_it_does_not_mention_and_a_block_ends_only_when_someone_says_so() {
    let fixture = Fixture::new().await;
    let books = &fixture.books;
    let phone = Some("+12025550101");
    for given in [details(phone, Some(false)), details(None, None)] {
        books
            .put_customers(vec![("ann".into(), given)])
            .await
            .unwrap();
        let ann = books.customer("ann").await.unwrap().unwrap();
        assert_eq!((ann.phone.as_deref(), ann.accepts_remittances), (phone, 0));
    }
    for (given, expected) in [(None, 0), (Some(true), 1)] {
        let ann = books.put_customer("ann".into(), details(phone, given), false);
        assert_eq!(ann.await.unwrap().accepts_remittances, expected);
    }
}

#[tokio::test]
async fn only_a_caller_that_may_pay_takes_a_phone_number_from_a_customer() {
    let fixture = Fixture::new().await;
    let books = &fixture.books;
    let put = async |id: &str, phone: Option<&str>, may_pay| {
        let given = CustomerDetails {
            phone: Some(phone.map(Into::into)),
            ..CustomerDetails::default()
        };
        let row = books.put_customer(id.into(), given, may_pay);
        row.await.err().map(|error| error.code)
    };
    let (phone, other) = (Some("+12025550101"), Some("+12025550102"));
    assert_eq!(put("ann", phone, false).await, None);
    assert_eq!(put("ann", None, false).await, Some(ErrorCode::Forbidden));
    assert_eq!(put("ann", other, false).await, Some(ErrorCode::Forbidden));
    assert_eq!(
        put("thief", phone, false).await,
        Some(ErrorCode::PhoneTaken)
    );
    assert_eq!(put("ann", None, true).await, None);
    assert_eq!(put("heir", phone, false).await, None);
}

#[tokio::test]
async fn other_users_cannot_read_the_books() {
    let fixture = Fixture::new().await;
    let path = |name: &str| fixture.folder.path().join(name);
    let mode = |name| path(name).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(["books", "books-wal", "books-shm"].map(mode), [0o600; 3]);
    std::fs::write(path("restored"), "").unwrap();
    std::fs::set_permissions(path("restored"), PermissionsExt::from_mode(0o644)).unwrap();
    Database::new(path("restored").to_str().unwrap()).unwrap();
    assert_eq!(mode("restored"), 0o640);
}
