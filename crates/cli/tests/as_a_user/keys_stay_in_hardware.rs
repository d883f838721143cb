//! Against SoftHSM, which Debian has as `softhsm2`.

use crate::guide::Firms;

const NORTH: usize = 0;

#[test]
fn an_admin_and_an_issuer_move_their_keys_to_a_token_which_no_ledger_waits_for() {
    let mut firms = Firms::found();
    let set_up = "mkdir tokens; echo \"directories.tokendir = $PWD/tokens\" > softhsm2.conf
        softhsm2-util --init-token --free --label vault --pin 1234 --so-pin 5678";
    firms.run(NORTH, set_up).says(0, "");
    firms.follow("Keys in hardware");
    let run = |script: &str| firms.run(NORTH, script);
    run("trellis wallet balance treasury").says(0, "1000250.00 USD");

    let admin = "'pkcs11:token=vault;object=admin'";
    let edit = "trellis trust propose --firm north --rely-on '4 of (west, south, east, north, centre)' --key";
    run(&format!("{edit} admin.key")).says(2, "lacks the signature");
    run(&format!("TRELLIS_PIN=0000 {edit} {admin}")).says(2, "cannot log in");
    run(&format!("{edit} {admin}")).says(0, "in force");
    run(&format!("trellis key new {admin}")).says(2, "none is ever overwritten");
    run("trellis key show 'pkcs11:token=vault;object=other'").says(2, "has 0 Ed25519 keys");
    run(&format!("rm -r tokens/*; {edit} {admin}")).says(2, "no token called vault is present");
    run("trellis wallet pay treasury mint 1 USD").says(0, "confirmed");
}
