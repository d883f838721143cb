use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::RwLock;

use super::alone::{Call, found_alone, reserve_api_port, step_in};
use crate::run;

/// The whole reply, or nothing while the node does not listen.
fn get(node: SocketAddr, path: &str) -> String {
    let mut reply = String::new();
    if let Ok(mut socket) = TcpStream::connect(node) {
        (socket.set_read_timeout(Some(Duration::from_secs(30)))).unwrap();
        write!(
            socket,
            "GET {path} HTTP/1.1\r\nhost: {node}\r\nconnection: close\r\n\r\n"
        )
        .unwrap();
        socket.read_to_string(&mut reply).unwrap();
    }
    reply
}

fn wait_for(node: SocketAddr, path: &str, text: &str) {
    let began = Instant::now();
    while let reply = get(node, path)
        && !reply.contains(text)
    {
        let has_time = began.elapsed().as_secs() < 30;
        assert!(has_time, "{path} never said {text}, but {reply:?}");
        thread::sleep(Duration::from_millis(20));
    }
}

fn tip(node: SocketAddr) -> u64 {
    let status = get(node, "/v1/node");
    let (_, after) = status.split_once("\"applied\":").unwrap();
    after[..after.find(',').unwrap()].parse().unwrap()
}

/// Those that do not fit a disk that hangs after the ledger `durable`.
fn wrong_replies(node: SocketAddr, durable: u64) -> Vec<String> {
    let lookup = format!("/v1/payments/{}?wait_ms=20000", "00".repeat(32));
    let (latest, applied) = (
        format!("\"sequence\":{durable},"),
        format!("\"applied\":{durable},"),
    );
    let expected = [
        ("/ready", "503"),
        ("/health", "200 OK"),
        ("/v1/node", "\"slow_disk\":true"),
        ("/metrics", "trellis_slow_disk 1"),
        ("/v1/outputs/0", "disk is slow or has hung"),
        (&lookup, "\"reason\":\"stalled\""),
        ("/v1/ledgers/latest", &latest),
        ("/v1/node", &applied),
    ];
    let wrong = expected.into_iter().filter_map(|(path, text)| {
        let reply = get(node, path);
        (!reply.contains(text)).then(|| format!("{path}: {reply}"))
    });
    wrong.collect()
}

#[test]
fn it_says_so_everywhere_shows_nothing_new_and_goes_on_when_the_disk_does() {
    let root = tempfile::tempdir().unwrap();
    let mut config = found_alone(root.path());
    let _port = reserve_api_port(&mut config);
    let (node, disk) = (
        config.api.listen,
        Arc::new((RwLock::new(()), AtomicBool::new(false))),
    );
    let for_node = disk.clone();
    let hooks = step_in(move |call| {
        let (hang, has_failed) = &*for_node;
        let _turn = (call == Call::Sync).then(|| hang.read());
        match has_failed.load(Ordering::Relaxed) {
            true => Err(io::Error::other("the test is over")),
            false => Ok(()),
        }
    });
    let running = thread::spawn(move || run(config, hooks));
    // If the machine stands still for 3 s, the node refuses all reads until the hang is over. That hang is staged again.
    let undisturbed = (0..3).find_map(|_| {
        wait_for(node, "/ready", "200 OK");
        let _hang = disk.0.write();
        wait_for(node, "/ready", "disk is slow or has hung");
        let durable = tip(node);
        let faults = wrong_replies(node, durable);
        let ahead = get(node, &format!("/v1/ledgers/{}", durable + 1));
        assert!(!ahead.contains("200 OK"), "{ahead}");
        (get(node, "/v1/node").contains("\"serving\":true")).then_some((durable, faults))
    });
    let (durable, faults) = undisturbed.expect("it does not serve while its disk hangs");
    assert!(faults.is_empty(), "{faults:#?}");

    wait_for(node, "/ready", "200 OK");
    wait_for(node, &format!("/v1/ledgers/{}", durable + 1), "200 OK");
    disk.1.store(true, Ordering::Relaxed);
    let stopped = running.join().unwrap().unwrap_err().to_string();
    assert!(stopped.starts_with("the disk failed"), "{stopped}");
}

#[test]
fn clients_are_sent_away_even_if_the_replicas_own_thread_is_stuck_in_a_write() {
    let root = tempfile::tempdir().unwrap();
    let mut config = found_alone(root.path());
    let _port = reserve_api_port(&mut config);
    let node = config.api.listen;
    let (frozen, (stuck, is_stuck)) = (Arc::new(RwLock::new(())), std::sync::mpsc::channel());
    let disk = frozen.clone();
    let hooks = step_in(move |call| {
        if call == Call::Write && thread::current().name() == Some("replica") && disk.is_locked() {
            _ = stuck.send(());
            let _thawed = disk.read();
            return Err(io::Error::other("the test is over"));
        }
        Ok(())
    });
    let running = thread::spawn(move || run(config, hooks));
    wait_for(node, "/ready", "200 OK");
    let freeze = frozen.write();
    is_stuck.recv_timeout(Duration::from_secs(60)).unwrap();
    for path in ["/v1/outputs/0", "/v1/node"] {
        assert!(
            get(node, path).contains("disk is slow or has hung"),
            "{path}"
        );
    }
    drop(freeze);
    assert!(running.join().unwrap().is_err());
}
