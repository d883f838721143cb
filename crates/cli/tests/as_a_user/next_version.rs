//! A stand-in for a later release of `trellis`, which can also run the next version of the protocol. It is this test
//! program, started again as a node, so no such version is ever built into `trellis` itself.

use std::process::Stdio;

use trellis_node::{Hooks, NodeConfig};

use crate::harness::{Running, User};

const CONFIG: &str = "NEXT_VERSION_CONFIG";

/// Starts the node whose configuration is at `config` in the user's folder.
pub fn start(user: &User, config: &str) -> Running {
    let mut command = user.program(std::env::current_exe().unwrap().to_str().unwrap());
    command.args(["--exact", "next_version::node", "--ignored"]);
    command.env(CONFIG, config).stdout(Stdio::null());
    Running(command.spawn().unwrap())
}

#[test]
#[ignore = "it is no test, but the node that `start` runs"]
fn node() {
    let Some(path) = std::env::var_os(CONFIG) else {
        return;
    };
    let hooks = Hooks {
        runs_next_protocol: true,
        ..Hooks::default()
    };
    trellis_node::run(NodeConfig::load(path.as_ref()).unwrap(), hooks).unwrap();
}
