use std::os::unix::fs::PermissionsExt;

use crate::harness::*;

#[test]
fn money_is_issued_paid_proved_and_redeemed() {
    let (user, ports) = (User::new(), Ports::claim());
    let devnet = Devnet::start(&user, &ports);
    let carol = user.ok("wallet new carol").out;
    assert_eq!(user.balance("carol"), "nothing");
    user.ok("wallet issue mint carol 100 KES");
    let pay = "wallet pay carol mint 12.5 kes --reference rent --idempotency-key may --json";
    let paid = user.ok(pay).json();
    assert_eq!(user.ok(pay).json(), paid);
    user.run(&pay.replace("12.5", "12.6"))
        .says(2, "used for a different order");
    assert_eq!(user.balance(&carol), "87.50");

    let newest = user.ok("wallet history carol --limit 1 --json").json();
    let entry = &newest["entries"][0];
    assert_eq!(
        (
            &entry["payment"],
            &entry["reference"],
            &entry["changes"][0]["amount"]
        ),
        (&paid["id"], &"rent".into(), &"-12.50".into())
    );
    user.run(&format!(
        "wallet history carol --before {}",
        newest["next"].as_str().unwrap()
    ))
    .says(0, "100.00 KES");

    user.run("wallet redeem carol 1 KES")
        .says(2, "only an asset's issuer");
    user.run("wallet redeem mint 12.51 KES")
        .says(1, "needs 12.52 KES, and has 12.51 KES");
    user.ok("wallet redeem mint 12.50 KES");
    user.ok("wallet issue mint carol 1 KES");

    user.ok(&format!("wallet receipt {}", paid["id"].as_str().unwrap()));
    drop(devnet);
    user.run("wallet verify receipt.json")
        .says(0, "12.50 KES to trl1");
    user.run("wallet verify receipt.json --home nowhere --genesis devnet/genesis.json --firm east")
        .says(0, "valid");
    user.run("wallet verify receipt.json --firm nobody")
        .says(1, "no firm called");
    user.write(
        "altered.json",
        &user
            .read("receipt.json")
            .replace("\"first_output\": ", "\"first_output\": 1"),
    );
    user.run("wallet verify altered.json").says(1, "NOT valid");
    user.run("wallet verify network.toml")
        .says(2, "is not a receipt");
}

#[test]
fn a_receipt_holds_across_changes_of_the_map_only_with_their_proofs() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let node = api(&ports, 0);
    user.ok(
        "firm inland --dir inland --validator 127.0.0.1:1 --trust north,east,south,west --need 3",
    );
    let keys = ["north", "east", "south"]
        .map(|firm| format!("--key devnet/admin/{firm}.key"))
        .join(" ");
    user.ok(&format!(
        "trust propose --node {node} --firm north --admit inland/inland.firm.json --key inland/admin.key {keys}"
    ));
    let paid = user.ok("wallet pay alice bob 1 USD --json").json();
    user.ok(&format!(
        "wallet receipt {} --firm inland",
        paid["id"].as_str().unwrap()
    ));
    user.run("wallet verify receipt.json --firm inland")
        .says(0, "valid");
    let mut receipt: serde_json::Value = serde_json::from_str(&user.read("receipt.json")).unwrap();
    receipt["maps"][0]["seals"]
        .as_array_mut()
        .unwrap()
        .truncate(2);
    user.write("receipt.json", &receipt.to_string());
    // The wallet has verified the admission for itself by now, so only a reader without one needs that proof.
    user.run("wallet verify receipt.json --genesis devnet/genesis.json --firm inland")
        .says(1, "not sealed by a quorum");
}

#[test]
fn bad_input_is_named_and_moves_no_money() {
    let (user, ports) = (User::new(), Ports::claim());
    user.run("wallet balance alice")
        .says(2, "knows no network yet");
    let _devnet = Devnet::start(&user, &ports);
    let address = user.ok("wallet new carol").out;
    for (line, code, words) in [
        (
            "pay bob alice 500.01 USD",
            1,
            "needs 500.01 USD, and has 500.00 USD",
        ),
        ("pay bob alice 0.001 USD", 2, "more decimals"),
        ("pay bob alice -1 USD", 2, "is not an amount"),
        ("pay bob alice 0 USD", 2, "above zero"),
        ("pay bob alice 1 EUR", 2, "it has USD, KES"),
        ("pay bob nobody 1 USD", 2, "no key called nobody"),
        (&format!("pay bob {} 1 USD", &address[..61]), 2, "checksum"),
        (
            &format!("pay bob alice 1 USD --reference {}", "x".repeat(65)),
            2,
            "at most 64 bytes",
        ),
        ("issue bob bob 1 USD", 2, "only an asset's issuer"),
        ("new bob", 2, "none is ever overwritten"),
        ("new ../bob", 2, "cannot name a key"),
    ] {
        user.run(&format!("wallet {line}")).says(code, words);
    }
    std::fs::set_permissions(
        user.path("devnet/wallet/keys/bob.json"),
        PermissionsExt::from_mode(0o644),
    )
    .unwrap();
    user.run("wallet pay bob alice 1 USD").says(2, "chmod 600");
    assert_eq!(user.balance("bob"), "500.00");
}

#[test]
fn a_key_with_a_passphrase_pays_only_with_it() {
    let (user, ports) = (User::new(), Ports::claim());
    let _devnet = Devnet::start(&user, &ports);
    let with = |passphrase: &str, line: &str| {
        Ran::of(user.command(line).env("TRELLIS_PASSPHRASE", passphrase))
    };
    with("", "wallet new vault --passphrase").says(2, "is empty");
    with("correct horse", "wallet new vault --passphrase").says(0, "trl1");
    user.ok("wallet pay alice vault 5 USD");
    with("wrong horse", "wallet pay vault bob 2 USD").says(2, "not the passphrase");
    with("correct horse", "wallet pay vault bob 2 USD").says(0, "confirmed");
    assert_eq!(user.balance("vault"), "3.00");
}
