//! The server as a client sees it on a loopback socket.

use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::middleware::map_request;
use axum::routing::{get, post};
use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use zinvault_http::{HttpServer, bind_listener, check_body_fields, read_body};

const MAX_CONNECTION_COUNT: usize = 8;
const POST_HEAD: &str = "POST / HTTP/1.1\r\nconnection: close\r\n";
/// The digests of `abc`.
const MD5: &str = "kAFQmDzST7DWlj99KOF/cg==";
const SHA256: &str = "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=";
const SHA512: &str = "3a81oZNherrMQXNJriBBMRLm+k6JqX6iCp7u5ktV05ohkpkqJ0/BqDa6PCOj/uu9RU1EI2Q86A4qmslPpUyknw==";

fn start_server() -> SocketAddr {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let router = Router::new()
        .route("/", post(|body: Body| read_body(body, 100)))
        .route("/large", get(async || vec![0_u8; 8 << 20]))
        .route("/long-poll", get(std::future::pending::<()>))
        .layer(map_request(check_body_fields));
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move { HttpServer::new(MAX_CONNECTION_COUNT).serve(&listener, router).await });
    address
}

async fn send_text(address: SocketAddr, source_index: u8, text: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, source_index], 0).into()).unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    stream.write_all(text.as_bytes()).await.unwrap();
    stream
}

async fn expect_status(address: SocketAddr, source_index: u8, request: &str, expected_status: u16) -> String {
    let (mut stream, mut response) = (send_text(address, source_index, request).await, String::new());
    tokio::time::timeout(Duration::from_secs(10), stream.read_to_string(&mut response)).await.unwrap().unwrap();
    assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{request}\n{response}");
    response
}

async fn open_connections(address: SocketAddr, count: usize, text: &str) -> Vec<TcpStream> {
    futures::stream::iter(0..count).then(|_| send_text(address, 1, text)).collect().await
}

#[tokio::test]
async fn idle_connections_yield_to_a_request_from_the_same_address() {
    for text in ["", "GET / HT"] {
        let address = start_server();
        let _connections = open_connections(address, 10 * MAX_CONNECTION_COUNT, text).await;
        expect_status(address, 1, &format!("{POST_HEAD}\r\n"), 200).await;
    }
}

#[tokio::test]
async fn stalled_transfers_yield_to_a_request_from_the_same_address() {
    for text in ["POST / HTTP/1.1\r\ncontent-length: 9\r\n\r\na", "GET /large HTTP/1.1\r\n\r\n"] {
        let address = start_server();
        let _connections = open_connections(address, MAX_CONNECTION_COUNT, text).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        expect_status(address, 1, &format!("{POST_HEAD}\r\n"), 200).await;
    }
}

#[tokio::test]
async fn long_polls_yield_only_to_another_address() {
    let address = start_server();
    let _connections = open_connections(address, MAX_CONNECTION_COUNT, "GET /long-poll HTTP/1.1\r\n\r\n").await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(expect_status(address, 1, &format!("{POST_HEAD}\r\n"), 429).await.contains("retry-after"));
    let response = expect_status(address, 2, "GET /absent HTTP/1.1\r\nconnection: close\r\n\r\n", 404).await;
    assert!(response.contains("cache-control: no-store"), "{response}");
}

#[tokio::test(start_paused = true)]
async fn body_of_one_byte_a_second_times_out() {
    let chunks = futures::stream::repeat("a").then(async |chunk| {
        tokio::time::sleep(Duration::from_secs(1)).await;
        std::io::Result::Ok(chunk)
    });
    let error = read_body(Body::from_stream(chunks), 1 << 20).await.unwrap_err();
    assert!(error.message.contains("within 15s"), "{error}");
}

#[tokio::test]
async fn digests_are_checked_in_headers_and_trailers() {
    let address = start_server();
    for (name, value) in [
        ("Content-Digest", format!("sha-512=:{SHA512}:, sha-256=:{SHA256}:")),
        ("Repr-Digest", format!("sha-256=:{SHA256}:;parameter=1")),
        ("Digest", format!("SHA-256={SHA256}")),
        ("Content-MD5", MD5.into()),
        ("x-amz-checksum-sha256", SHA256.into()),
    ] {
        for (body, status, expected_text) in [("abc", 200, "abc"), ("abd", 400, "digest_mismatch")] {
            for rest in [
                format!("{name}: {value}\r\ncontent-length: 3\r\n\r\n{body}"),
                format!(
                    "trailer: {name}\r\ntransfer-encoding: chunked\r\n\r\n3\r\n{body}\r\n0\r\n{name}: {value}\r\n\r\n"
                ),
            ] {
                assert!(expect_status(address, 1, &format!("{POST_HEAD}{rest}"), status).await.contains(expected_text));
            }
        }
    }
}

#[tokio::test]
async fn fields_that_cannot_be_honoured_are_refused_in_headers_and_trailers() {
    let address = start_server();
    let build_request = |header: &str, trailer: &str| {
        format!("{POST_HEAD}{header}transfer-encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n{trailer}\r\n")
    };
    let trailer = format!("content-digest: sha-256=:{SHA256}:\r\n");
    expect_status(address, 1, &build_request("content-encoding: identity\r\n", &trailer), 200).await;
    expect_status(address, 1, &build_request("trailer: content-digest\r\n", ""), 400).await;
    for header in ["trailer: x-private\r\n", ""] {
        expect_status(address, 1, &build_request(header, "x-private: true\r\n"), 400).await;
    }
    for field in [
        "Content-Type: Multipart/Form-Data; boundary=x\r\n",
        "Content-Encoding: identity, gzip\r\n",
        "Transfer-Encoding: gzip\r\n",
        "Content-Transfer-Encoding: base64\r\n",
        "Content-Range: bytes 0-2/9\r\n",
        "Content-Digest: sha-256=:AAAA:\r\n",
        "Content-Digest:\r\n",
        "Content-MD5: AAAAAAAAAAAAAAAAAAAAAA==\r\n",
        "x-amz-checksum-crc32: NSRBwg==\r\n",
        &format!("Repr-Digest: sha-256=:{SHA256}:, crc32c=:AAAAAA==:\r\n"),
    ] {
        expect_status(address, 1, &build_request(field, ""), 400).await;
        expect_status(address, 1, &build_request("", field), 400).await;
    }
}

#[tokio::test]
async fn refusal_follows_the_handshake() {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    let router = Router::new().route("/", get(std::future::pending::<()>));
    tokio::spawn(async move {
        let server = HttpServer::new(1);
        server
            .serve_with_handshake(&listener, router, |mut socket| async move {
                socket.write_all(b"handshake ").await.map(|()| socket)
            })
            .await
    });
    let _long_poll = send_text(address, 1, "GET / HTTP/1.1\r\n\r\n").await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    let mut response = String::new();
    send_text(address, 1, &format!("{POST_HEAD}\r\n")).await.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("handshake HTTP/1.1 429"), "{response}");
}
