//! A gateway returns the memory of a burst of connections.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use crate::harness::{Devnet, wait_until};

fn read_resident_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    value.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

#[test]
fn gateway_returns_the_memory_of_closed_connections() {
    let devnet = Devnet::start("--operators 3");
    let gateway = &devnet.cluster.gateways[0];
    let initial_mib = read_resident_mib(gateway.pid);
    let connections = Vec::from_iter((0..800).map(|_| {
        let mut stream = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
        stream.write_all(format!("GET / HTTP/1.1\r\nx: {}", "a".repeat(60_000)).as_bytes()).unwrap();
        stream
    }));
    let timeout = Duration::from_secs(30);
    wait_until("the gateway has read the requests", timeout, || read_resident_mib(gateway.pid) > initial_mib + 45);
    // The remaining connections lie all over the heap, so the allocator cannot just shorten it.
    let _remaining = Vec::from_iter(connections.into_iter().rev().step_by(32));
    wait_until("the gateway returns the memory", timeout, || read_resident_mib(gateway.pid) < initial_mib + 35);
}
