use std::process::Command;

use crate::network::{Network, WATCHER};

#[tokio::test]
async fn through_its_api_but_not_through_its_folder() {
    let network = Network::running().await;
    network
        .settle(WATCHER, &network.pay(0, 100, network.expiry_ms().await, ""))
        .await;
    let audit = |source: String| {
        let arguments = [
            "audit",
            "--json",
            "--network",
            &network.id.to_string(),
            &source,
        ];
        Command::new(env!("CARGO_BIN_EXE_trellis"))
            .args(arguments)
            .output()
            .unwrap()
    };
    let output = audit(format!("http://{}", network.api(WATCHER)));
    assert!(output.status.success(), "{output:?}");
    assert_eq!(
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()["payments_applied"],
        1
    );
    assert_eq!(
        audit(network.configs[WATCHER].data.display().to_string())
            .status
            .code(),
        Some(2)
    );
}
