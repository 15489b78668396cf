//! A local network for one test, and the helpers that all cluster tests use.

mod devnet;
mod gateway;
mod uplink;

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

pub use devnet::{Devnet, acquire_slot, start_network, stop_between_writes};
use serde_json::Value;
pub use uplink::Uplink;

/// Generates `size` bytes that differ for each `seed`.
pub fn generate_content(seed: u64, size: usize) -> Vec<u8> {
    let mut content = vec![0; size];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut content);
    content
}

pub fn compute_file_id(content: &[u8]) -> String {
    blake3::hash(content).to_string()
}

/// Polls `get_result` until it returns a value, or returns `None` after `timeout`.
pub fn poll_until<T>(timeout: Duration, mut get_result: impl FnMut() -> Option<T>) -> Option<T> {
    let deadline = Instant::now() + timeout;
    loop {
        let result = get_result();
        if result.is_some() || Instant::now() >= deadline {
            return result;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[track_caller]
pub fn wait_until(description: &str, timeout: Duration, mut is_done: impl FnMut() -> bool) {
    assert!(poll_until(timeout, || is_done().then_some(())).is_some(), "timeout after {timeout:?}: {description}");
}

/// Builds a call of the program with `--json`.
pub fn build_command(arguments: &[&dyn AsRef<OsStr>]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_zinvault"));
    command.args(arguments).arg("--json");
    command
}

/// Asserts that the command succeeded, and parses its lines.
#[track_caller]
pub fn parse_success(output: Output) -> Vec<Value> {
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{}\n{stdout}\n{stderr}", output.status);
    stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[track_caller]
pub fn run_command(arguments: &[&dyn AsRef<OsStr>]) -> Vec<Value> {
    parse_success(build_command(arguments).output().unwrap())
}

/// Asserts that the command fails, and returns its stderr.
#[track_caller]
pub fn run_failing_command(arguments: &[&dyn AsRef<OsStr>]) -> String {
    let output = build_command(arguments).output().unwrap();
    assert!(!output.status.success(), "the command succeeded: {}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8_lossy(&output.stderr).into_owned()
}

/// Builds a call in the directory of `devnet`, with the `arguments` that spaces separate.
pub fn build_call(devnet: &Devnet, arguments: &str) -> Command {
    let arguments = Vec::from_iter(arguments.split_whitespace());
    let mut command = build_command(&Vec::from_iter(arguments.iter().map(|argument| argument as _)));
    command.current_dir(devnet.get_path(""));
    command
}

#[track_caller]
pub fn run_call(devnet: &Devnet, arguments: &str) -> Vec<Value> {
    parse_success(build_call(devnet, arguments).output().unwrap())
}

/// Asserts that the call fails with `expected_text` on stderr.
#[track_caller]
pub fn expect_failure(devnet: &Devnet, arguments: &str, expected_text: &str) {
    let Output { status, stderr, .. } = build_call(devnet, arguments).output().unwrap();
    let stderr = String::from_utf8_lossy(&stderr);
    assert!(!status.success() && stderr.contains(expected_text), "{arguments}: {status}: {stderr}");
}

/// Lists the files under `directory`, at any depth.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path).collect()
}
