use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use trellis_ledger::Hash;
use trellis_node::Interceptor;
use trellis_replica::Message;

use crate::node::Conditions;
use crate::node::weather::Weather;
use trellis_sim::network::{Network, test_key};

/// A node asks for a history reply's delay from within `send`.
#[test]
fn a_change_in_the_middle_of_a_send_does_not_freeze_the_node() {
    let network = Network::parse(include_str!("../../../../../networks/small.toml")).unwrap();
    let weather =
        Arc::new(Weather::new(&network, Hash::default(), test_key("m01-1"), true).unwrap());
    let (peer, (done, delays)) = (test_key("m02-1").public(), mpsc::channel());
    thread::spawn(move || {
        weather.outgoing(
            vec![peer],
            Message::Ping(Default::default()),
            &mut |_, _| {
                let changing = weather.clone();
                thread::spawn(move || changing.set(Conditions::default()));
                thread::sleep(Duration::from_millis(100));
                done.send(weather.delay(&peer)).unwrap();
            },
        );
    });
    assert_eq!(
        delays.recv_timeout(Duration::from_secs(20)),
        Ok(Duration::from_millis(45))
    );
}
