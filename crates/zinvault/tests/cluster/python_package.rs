//! The Python package, from an installed wheel.

use std::process::Command;

use crate::harness::Devnet;

#[test]
#[ignore = "needs the installed wheel and pytest; scripts/python-test.sh installs them and runs it"]
fn python_tests_pass() {
    let devnet = Devnet::start("--operators 4");
    let mut command = Command::new("python3");
    command.args(["-B", "-m", "pytest", "-p", "no:cacheprovider"]);
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../zinvault-python/tests"));
    command.env("CLUSTER_FILE", devnet.get_path("cluster.json")).env("no_proxy", "127.0.0.1");
    let output = command.current_dir(devnet.get_path("")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}
