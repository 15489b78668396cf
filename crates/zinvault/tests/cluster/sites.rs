//! Public collections, and the gateway behind the manual's reverse proxy.

use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use reqwest::blocking::Response;
use serde_json::Value;
use zinvault_client::config::{ClientConfig, GatewayConfig, SiteConfig, write_toml_file};
use zinvault_devnet::cluster::ProcessInfo;
use zinvault_devnet::processes::ProcessSet;

use crate::harness::{Devnet, compute_file_id, run_command, run_failing_command, wait_until};

const MARKUP_NAME: &str = "<img src=x onerror=alert(1)> & \"#1?\".html";

/// Stores a file at each of `paths` below `records`. Its content is its path.
fn store_tree(devnet: &Devnet, paths: &[&[u8]]) {
    for &path in paths {
        let file_path = devnet.get_path("records").join(std::ffi::OsStr::from_bytes(path));
        std::fs::create_dir_all(file_path.parent().unwrap()).unwrap();
        std::fs::write(file_path, path).unwrap();
    }
    let (config, receipts) = (&devnet.cluster.clients[0].config, devnet.get_path("receipts"));
    run_command(&[&"put", &devnet.get_path("records"), &"--receipt-dir", &receipts, &"--config", config]);
}

fn withhold_file(devnet: &Devnet, file_id: &str) {
    run_command(&[&"withhold", &file_id, &"--reason=order 17", &"--config", &devnet.cluster.clients[0].config]);
}

fn get_config_path(devnet: &Devnet) -> PathBuf {
    devnet.cluster.gateways[0].command.iter().skip_while(|argument| *argument != "--config").nth(1).unwrap().into()
}

fn configure_gateway(devnet: &mut Devnet, change_config: impl FnOnce(&mut GatewayConfig)) {
    let mut config = GatewayConfig::read_file(&get_config_path(devnet)).unwrap();
    change_config(&mut config);
    write_toml_file(&get_config_path(devnet), &config).unwrap();
    devnet.crash_and_restart_gateway();
}

fn build_site(devnet: &Devnet, name: &str, prefix: &str) -> SiteConfig {
    let account_id = Some(devnet.cluster.clients[0].account_id);
    SiteConfig { name: name.into(), account_id, prefix: Some(prefix.into()), ..SiteConfig::default() }
}

#[track_caller]
fn expect_status(devnet: &Devnet, path: &str, expected_status: u16) -> Response {
    let response = devnet.build_get(&format!("/v1/sites/{path}")).send().unwrap();
    assert_eq!(response.status(), expected_status, "{path}: {}", response.text().unwrap());
    response
}

/// Lists the links of a directory, in pages of two.
fn list_links(devnet: &Devnet, path: &str) -> Vec<String> {
    let (mut links, mut cursor) = (Vec::new(), Some(String::new()));
    while let Some(parameter) = cursor {
        let page: Value = expect_status(devnet, &format!("{path}?format=json&limit=2{parameter}"), 200).json().unwrap();
        links.extend(page["entries"].as_array().unwrap().iter().map(|it| it["url"].as_str().unwrap().to_owned()));
        cursor = page["next_cursor"].as_str().map(|cursor| format!("&cursor={cursor}"));
    }
    links
}

/// Returns the status of `target`, which an HTTP library would normalize.
fn get_raw_status(devnet: &Devnet, target: &str) -> String {
    use std::io::{Read, Write};
    let mut socket = std::net::TcpStream::connect(&devnet.cluster.gateways[0].url["http://".len()..]).unwrap();
    write!(socket, "GET {target} HTTP/1.1\r\nhost: test\r\nconnection: close\r\n\r\n").unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    response.split(' ').nth(1).unwrap().to_owned()
}

#[test]
fn site_serves_its_prefix_as_the_public_may_read_it() {
    let (mut devnet, markup_path) = (Devnet::start("--operators 4"), format!("deeds/{MARKUP_NAME}"));
    let paths: [&[u8]; _] = [
        b"deeds/2027/a.pdf",
        b"deeds/2027/b.txt",
        b"deeds/mixed/1.pdf",
        b"deeds/mixed/2.pdf",
        b"deeds/sealed/1.pdf",
        b"deeds/sealed.pdf",
        b"deeds/z\xff.png",
        markup_path.as_bytes(),
        b"deeds-internal/c.pdf",
        b"outside.pdf",
    ];
    store_tree(&devnet, &paths);
    let site = build_site(&devnet, "deeds", "records/deeds");
    let cors_origins = vec!["https://www.example.org".into()];
    let cached_site =
        SiteConfig { cache_max_age: 60, cors_origins, ..build_site(&devnet, "cached", "records/deeds/2027/") };
    configure_gateway(&mut devnet, |config| config.sites = vec![site, cached_site]);

    let response = expect_status(&devnet, "deeds/2027/a.pdf?tracking=1", 200);
    let (headers, url) = (response.headers().clone(), response.url().clone());
    assert_eq!(response.bytes().unwrap(), paths[0]);
    assert_eq!([&headers["content-type"], &headers["cache-control"]], ["application/pdf", "public, no-cache"]);
    assert_eq!(headers["content-disposition"], "inline; filename*=UTF-8''a.pdf");
    let receipt_url = url.join(headers["link"].to_str().unwrap().split(['<', '>']).nth(1).unwrap()).unwrap();
    assert_eq!(
        devnet.http.get(receipt_url).send().unwrap().json::<Value>().unwrap()["file_id"],
        compute_file_id(paths[0])
    );
    assert_eq!(devnet.http.get(url.clone()).header("if-none-match", &headers["etag"]).send().unwrap().status(), 304);
    assert_eq!(devnet.http.get(url).header("range", "bytes=6-9").send().unwrap().text().unwrap(), "2027");

    let links = list_links(&devnet, "deeds/");
    assert_eq!([&links[..1], &links[2..]].concat(), ["2027/", "mixed/", "sealed.pdf", "sealed/", "z%FF.png"]);
    assert_eq!(expect_status(&devnet, "deeds/z%FF.png", 200).bytes().unwrap(), paths[6]);
    let headers = expect_status(&devnet, &format!("deeds/{}", links[1]), 200).headers().clone();
    assert!(headers["content-disposition"].as_bytes().starts_with(b"attachment;"));
    assert_eq!([&headers["content-security-policy"], &headers["x-content-type-options"]], ["sandbox", "nosniff"]);
    let page = expect_status(&devnet, "deeds", 200).text().unwrap();
    assert!(page.contains("&lt;img src=x onerror=alert(1)&gt; &amp; &quot;#1?") && !page.contains("<img"), "{page}");
    assert_eq!(expect_status(&devnet, "deeds/2027", 200).url().path(), "/v1/sites/deeds/2027/");
    expect_status(&devnet, "deeds/?limit=0", 400);
    expect_status(&devnet, "deeds/?utm_source=mail", 200);
    for path in [
        "../outside.pdf",
        "%2e%2e/outside.pdf",
        "..%2foutside.pdf",
        "-internal/c.pdf",
        "../",
        "/",
        "2027%2fa.pdf",
        "x/",
    ] {
        assert_eq!(get_raw_status(&devnet, &format!("/v1/sites/deeds/{path}")), "404", "{path}");
    }
    expect_status(&devnet, "unknown/", 404);

    for (origin, is_allowed) in [("https://www.example.org", true), ("https://example.org", false)] {
        let response = devnet.build_get("/v1/sites/cached/b.txt").header("origin", origin).send().unwrap();
        let headers = response.headers();
        assert_eq!([&headers["cache-control"], &headers["vary"]], ["public, max-age=60, must-revalidate", "Origin"]);
        assert_eq!(headers.get("access-control-allow-origin").is_some_and(|value| value == origin), is_allowed);
    }

    std::thread::scope(|scope| {
        for index in [2, 4, 5] {
            let devnet = &devnet;
            scope.spawn(move || withhold_file(devnet, &compute_file_id(paths[index])));
        }
    });
    assert_eq!(list_links(&devnet, "deeds/"), ["2027/", &links[1], "mixed/", "z%FF.png"]);
    assert_eq!(list_links(&devnet, "deeds/mixed/"), ["2.pdf"]);
    expect_status(&devnet, "deeds/sealed/", 404);
    expect_status(&devnet, "deeds/sealed", 404);
    let request = devnet.build_get("/v1/sites/deeds/sealed.pdf").bearer_auth(&devnet.cluster.clients[0].token);
    assert_eq!(request.send().unwrap().status(), 451);

    let config = GatewayConfig::read_file(&get_config_path(&devnet)).unwrap();
    let site = build_site(&devnet, "deeds", "records");
    for (sites, expected) in [
        (vec![SiteConfig { prefix: None, ..site.clone() }], "sites[0] needs a prefix"),
        (vec![build_site(&devnet, "deeds", "../records")], "sites[0] has an invalid prefix"),
        (vec![build_site(&devnet, "a/b", "records")], "sites[0] has the name"),
        (vec![SiteConfig { account_id: Some(Default::default()), ..site.clone() }], "is not in accounts"),
        (vec![SiteConfig { manifest_id: Some(Default::default()), ..site.clone() }], "exactly one of"),
        (vec![SiteConfig { cors_origins: vec!["example.org/".into()], ..site.clone() }], "in cors_origins"),
        (vec![site.clone(), site], "sites[1] repeats the name"),
    ] {
        let (path, listen) = (devnet.get_path("invalid.toml"), "127.0.0.1:0".parse().unwrap());
        let data_dir = devnet.get_path("other-gateway");
        write_toml_file(&path, &GatewayConfig { sites, data_dir, listen, s3_listen: None, ..config.clone() }).unwrap();
        let message = run_failing_command(&[&"gateway", &"--config", &path]);
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn published_manifest_needs_no_key() {
    let mut devnet = Devnet::start("--operators 4");
    let (owner_config, config) = (devnet.cluster.clients[0].config.clone(), devnet.get_path("keyless.toml"));
    store_tree(&devnet, &[b"a.pdf", b"scans/b.png"]);
    let result = run_command(&[&"publish", &"records", &"--config", &owner_config]).remove(0);
    let manifest_id = result["manifest_id"].as_str().unwrap();
    write_toml_file(&config, &ClientConfig { genesis: devnet.cluster.genesis.clone(), ..Default::default() }).unwrap();

    let entries = run_command(&[&"ls", &"--manifest", &manifest_id, &"--config", &config]);
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| &entry["path"])), ["records/a.pdf", "records/scans/b.png"]);
    let (output, receipts) = (devnet.get_path("copy"), devnet.get_path("copy-receipts"));
    let options: [&dyn AsRef<std::ffi::OsStr>; _] = [
        &"restore",
        &"--manifest",
        &manifest_id,
        &"--output",
        &output,
        &"--receipt-dir",
        &receipts,
        &"--config",
        &config,
    ];
    for report in run_command(&options) {
        let [receipt, path] = ["receipt_path", "path"].map(|name| report[name].as_str().unwrap());
        run_command(&[&"verify", &receipt, &"--genesis", &devnet.cluster.genesis, &"--file", &path]);
    }
    assert_eq!(std::fs::read(output.join("records/scans/b.png")).unwrap(), b"scans/b.png");
    assert!(run_failing_command(&[&"ls", &"--config", &config]).contains("no key_file"));
    let states = run_command(&[&"ls", &"--manifests", &"--config", &owner_config]);
    run_failing_command(&[&"ls", &"--manifest", &states[0]["manifest_id"].as_str().unwrap(), &"--config", &config]);

    let site = SiteConfig { name: "bag".into(), manifest_id: manifest_id.parse().ok(), ..SiteConfig::default() };
    configure_gateway(&mut devnet, |config| (config.sites, config.accounts) = (vec![site], Vec::new()));
    assert_eq!(list_links(&devnet, "bag/records/"), ["a.pdf", "scans/"]);
    let response = expect_status(&devnet, "bag/records/scans/b.png", 200);
    assert_eq!(response.headers()["content-type"], "image/png");
    assert_eq!(response.text().unwrap(), "scans/b.png");
    withhold_file(&devnet, manifest_id);
    expect_status(&devnet, "bag/records/", 451);
}

#[test]
#[ignore = "needs nginx and curl; .ci/run installs them and runs it"]
fn nginx_configuration_of_the_manual_works() {
    let mut devnet = Devnet::start("--operators 4");
    let site = SiteConfig { cache_max_age: 600, ..build_site(&devnet, "deeds", "deeds") };
    configure_gateway(&mut devnet, |config| config.sites = vec![site]);
    let (gateway, client) = (&devnet.cluster.gateways[0], &devnet.cluster.clients[0]);
    let [address, s3_address] =
        [0, 1].map(|offset| std::net::SocketAddr::from(([127, 0, 0, 1], devnet.unused_port + offset)));
    let directory = devnet.get_path("nginx");
    let manual = include_str!("../../../../docs/guide/sites.md");
    let servers = (manual.split_once("```nginx\n").unwrap().1.split_once("```").unwrap().0)
        .replace("listen 80;", &format!("listen {address};"))
        .replace("listen 9000;", &format!("listen {s3_address};"))
        .replace("http://127.0.0.1:8080", &gateway.url)
        .replace("http://127.0.0.1:8081", gateway.s3_url.as_ref().unwrap())
        .replace("/var/cache/nginx/zinvault", "cache");
    let temporary_paths =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|it| format!("{it}_temp_path {it};"));
    let globals = "daemon off; master_process off; pid nginx.pid; events {}";
    std::fs::create_dir(&directory).unwrap();
    let config = format!("{globals} http {{ access_log off; {} {servers} }}", temporary_paths.concat());
    std::fs::write(directory.join("nginx.conf"), config).unwrap();
    let command =
        ["nginx", "-e", "stderr", "-p", directory.to_str().unwrap(), "-c", "nginx.conf"].map(String::from).into();
    let (mut processes, url) = (ProcessSet::default(), format!("http://{address}"));
    processes
        .start_process(&mut ProcessInfo { pid: 0, url: url.clone(), command, log: directory.join("log") })
        .unwrap();
    wait_until("nginx listens", devnet.get_intervals(30), || std::net::TcpStream::connect(s3_address).is_ok());

    // This exceeds nginx's default limit on bodies.
    let content = crate::harness::generate_content(1, 2 << 20);
    let request = devnet.http.post(format!("{url}/archive/v1/files?name=deeds/1/a.pdf&wait=false"));
    let response = request.bearer_auth(&client.token).body(content.clone()).send().unwrap();
    let receipt_url = format!("{url}{}", response.headers()["location"].to_str().unwrap());
    let response = devnet.http.get(receipt_url).query(&[("wait_ms", 180_000)]).send().unwrap();
    assert_eq!(response.status(), 200, "{}", response.url());

    for expected in ["MISS", "HIT"] {
        let response = devnet.http.get(format!("{url}/archive/v1/sites/deeds/1/a.pdf")).send().unwrap();
        assert_eq!(response.headers()["x-cache-status"], expected);
        assert!(response.bytes().unwrap() == content);
    }
    let response = devnet.http.get(format!("{url}/archive/v1/sites/deeds/1?format=json")).send().unwrap();
    let (listing_url, page) = (response.url().clone(), response.json::<Value>().unwrap());
    let receipt_url = listing_url.join(page["entries"][0]["receipt_url"].as_str().unwrap()).unwrap();
    assert_eq!(devnet.http.get(receipt_url).send().unwrap().status(), 200);

    let run_s3_request = |path: &str, options: &[&str]| {
        let mut command = std::process::Command::new("curl");
        command.args(["-sSfi", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user"]);
        command.arg(format!("{}:{}", client.s3_access_key_id, client.s3_secret_access_key));
        command.args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]).args(options);
        let output = command.arg(format!("http://{s3_address}{path}")).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    let metadata = format!("x-amz-meta-note: {}", "n".repeat(7000));
    run_s3_request("/deeds/b.txt", &["-X", "PUT", "-H", &metadata, "--data-binary", "object"]);
    let response = run_s3_request("/deeds/b.txt", &[]);
    assert!(response.contains(&metadata) && response.ends_with("object"));
}
