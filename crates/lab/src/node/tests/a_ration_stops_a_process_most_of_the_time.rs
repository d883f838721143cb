use std::process::Command;
use std::time::Duration;

use rustix::process::Pid;

use crate::measure::cpu_s;
use crate::node::ration::Ration;

#[test]
#[cfg(target_os = "linux")]
fn a_process_that_spins_gets_well_under_half_a_core_at_a_share_of_a_tenth() {
    let spinner = Command::new("sh")
        .args(["-c", "while :; do :; done"])
        .spawn();
    let mut spinner = spinner.unwrap();
    let (began, ration) = (
        std::time::Instant::now(),
        Ration::impose(Pid::from_child(&spinner), 0.1),
    );
    while cpu_s(spinner.id()).unwrap() < 0.15 {
        std::thread::sleep(Duration::from_millis(10));
    }
    let took = began.elapsed();
    drop(ration);
    spinner.kill().unwrap();
    spinner.wait().unwrap();
    assert!(took > Duration::from_millis(400), "{took:?}");
}
