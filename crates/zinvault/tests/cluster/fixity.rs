//! Commands on a directory of the catalog, and the reports of its audit.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Stdio;

use quick_xml::events::Event;
use rustix::process::Signal;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::harness::{Devnet, build_call, expect_failure, generate_content, run_call, wait_until};

/// In the catalog's order. The first and the third have one content.
const FILES: [(&[u8], usize); 5] =
    [(b"=1+1 <&>\"\x01.txt", 100), (b"empty", 0), (b"issue/copy", 100), (b"issue/scan", 2_200_000), (b"\xff", 5000)];
const CONFIG: &str = "--config clients/0/client.toml";

/// Stores [`FILES`] below `news`, with a neighbor outside it.
fn start_with_files() -> Devnet {
    let devnet = Devnet::start("--operators 4");
    std::fs::create_dir_all(devnet.get_path("news/issue")).unwrap();
    for (name, size) in FILES {
        std::fs::write(devnet.get_path("news").join(OsStr::from_bytes(name)), generate_content(1, size)).unwrap();
    }
    std::fs::write(devnet.get_path("news2"), "outside").unwrap();
    run_call(&devnet, &format!("put news news2 {CONFIG}"));
    devnet
}

fn list_field(lines: &[Value], name: &str) -> Vec<Value> {
    lines.iter().map(|line| line[name].clone()).collect()
}

fn list_expected_paths() -> Vec<Value> {
    FILES.iter().map(|(name, _)| format!("news/{}", String::from_utf8_lossy(name)).into()).collect()
}

fn read_json_report(devnet: &Devnet, name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(devnet.get_path(name)).unwrap()).unwrap()
}

/// Lists the texts of the elements with `name` in a well-formed document.
fn list_element_texts(document: &str, name: &str) -> Vec<String> {
    let (mut reader, mut texts) = (quick_xml::Reader::from_str(document), Vec::new());
    loop {
        match reader.read_event().unwrap() {
            Event::Start(element) if element.name().as_ref() == name.as_bytes() => {
                let text = reader.read_text(element.name()).unwrap().decode().unwrap();
                texts.push(quick_xml::escape::unescape(&text).unwrap().into());
            }
            Event::Eof => return texts,
            _ => {}
        }
    }
}

#[test]
fn report_has_each_copy_of_each_file_and_survives_an_interruption() {
    let devnet = start_with_files();
    let audit = |options: &str| format!("audit news --full {options} {CONFIG}");
    let digests = FILES.map(|(_, size)| hex::encode(Sha256::digest(generate_content(1, size))));
    for name in ["report.json", "report.csv", "report.xml"] {
        assert_eq!(run_call(&devnet, &audit(&format!("--report {name}")))[0]["passed_count"], FILES.len());
        assert!(!devnet.get_path(&format!("{name}.partial")).exists());
    }
    let report = read_json_report(&devnet, "report.json");
    let records = report["files"].as_array().unwrap();
    assert_eq!(
        (list_field(records, "path"), json!(list_field(records, "sha256"))),
        (list_expected_paths(), json!(digests))
    );
    assert!(
        records
            .iter()
            .all(|it| it["full"] == true && list_field(it["replicas"].as_array().unwrap(), "result") == ["passed"; 3])
    );
    assert_eq!(records[4]["path_hex"], hex::encode(b"news/\xff"));

    let mut reader = csv::Reader::from_path(devnet.get_path("report.csv")).unwrap();
    let rows: Vec<std::collections::HashMap<String, String>> = reader.deserialize().map(Result::unwrap).collect();
    assert_eq!(rows.len(), FILES.len());
    for (row, record) in rows.iter().zip(records) {
        assert!(["path", "sha256", "result", "file_id"].iter().all(|column| record[column] == row[*column]), "{row:?}");
        assert!(row["holder3_result"] == "passed" && row["holder3_operator_id"].len() == 64, "{row:?}");
    }
    let document = std::fs::read_to_string(devnet.get_path("report.xml")).unwrap();
    assert_eq!(list_element_texts(&document, "eventOutcome"), ["pass"; FILES.len()]);
    assert_eq!(list_element_texts(&document, "originalName")[0], "news/=1+1 <&>\"\u{fffd}.txt");
    assert_eq!(list_element_texts(&document, "linkingObjectIdentifierValue")[4], "news/%FF");
    assert!(list_element_texts(&document, "messageDigest").iter().step_by(2).eq(&digests));
    expect_failure(&devnet, &audit("--report report.txt"), "needs --format");

    // The run cannot end before it is killed, since a holder of the first file is frozen.
    let (holder_index, progress_path) = (devnet.list_holders(&records[0])[0], devnet.get_path("resumed.json.partial"));
    devnet.signal_node(holder_index, Signal::STOP);
    let mut child = build_call(&devnet, &audit("--report resumed.json")).stderr(Stdio::null()).spawn().unwrap();
    let has_header = || std::fs::read(&progress_path).is_ok_and(|bytes| bytes.ends_with(b"\n"));
    wait_until("the audit starts", devnet.get_intervals(90), has_header);
    child.kill().and_then(|()| child.wait()).unwrap();
    devnet.kill_nodes(&[holder_index]);
    let header = std::fs::read_to_string(&progress_path).unwrap().lines().next().unwrap().to_owned();
    std::fs::write(&progress_path, format!("{header}\n{}\n{}\n{{\"checked_at", records[0], records[1])).unwrap();
    expect_failure(&devnet, &audit("--report resumed.json --samples 1"), "other parameters");
    let status = build_call(&devnet, &audit("--report resumed.json")).output().unwrap().status;
    let report = read_json_report(&devnet, "resumed.json");
    let resumed_records = report["files"].as_array().unwrap();
    assert_eq!((&resumed_records[..2], list_field(resumed_records, "path")), (&records[..2], list_expected_paths()));
    // With four operators, the fourth may have replaced the killed holder by now.
    let killed_id = json!(devnet.cluster.nodes[holder_index].operator_id);
    for record in &resumed_records[2..] {
        let copies = record["replicas"].as_array().unwrap();
        assert!(
            copies.iter().all(|it| it["result"] == if it["operator_id"] == killed_id { "no_proof" } else { "passed" }),
            "{record}"
        );
        assert_eq!(
            record["result"],
            if list_field(copies, "operator_id").contains(&killed_id) { "failed" } else { "passed" }
        );
    }
    assert_eq!(status.success(), report["summary"]["failed_count"] == 0);
}

#[test]
fn status_history_audit_and_orders_take_a_directory() {
    let devnet = start_with_files();
    let run_as_owner = |arguments: &str| run_call(&devnet, &format!("{arguments} {CONFIG}"));
    for command in ["status", "history", "audit"] {
        assert_eq!(list_field(&run_as_owner(&format!("{command} news/")), "path"), list_expected_paths());
        expect_failure(&devnet, &format!("{command} new {CONFIG}"), "no path that `zinvault ls` lists");
    }
    assert_eq!(run_as_owner("audit .").len(), FILES.len() + 1);
    let list_withheld = || Vec::from_iter(run_as_owner("status .").iter().map(|it| it["availability"] == "withheld"));

    let quote = run_as_owner("withhold news/issue --reason order --dry-run").remove(0);
    assert_eq!(
        (&quote["file_count"], &quote["price"], list_withheld()),
        (&json!(2), &json!(2_000_000), vec![false; 6])
    );
    assert_eq!(list_field(&run_as_owner("withhold news/issue --reason order"), "is_public"), [false, false]);
    // An order applies to a file, whatever its other paths are.
    assert_eq!(list_withheld(), [true, false, true, true, false, false]);
    assert_eq!(run_as_owner("withhold news --reason order --dry-run")[0]["price"], 2_000_000);
    assert_eq!(list_field(&run_as_owner("audit news/issue --full"), "result"), ["passed"; 2]);
    let expected_types = json!(["reinstate", null, "reinstate", "reinstate", null]);
    assert_eq!(json!(list_field(&run_as_owner("reinstate news"), "type")), expected_types);
    assert_eq!(list_withheld(), [false; 6]);
    assert_eq!(run_as_owner("withhold news2 --reason order")[0]["path"], "news2");
}
