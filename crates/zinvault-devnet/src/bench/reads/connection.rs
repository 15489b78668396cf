//! A minimal HTTP/1.1 client, which costs far less than the servers that it measures.

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const BUFFER_LENGTH: usize = 64 << 10;

pub(super) struct Connection {
    socket: TcpStream,
    buffer: Vec<u8>,
}

/// Returns the `HOST:PORT` of a base URL.
pub(super) fn get_authority(url: &str) -> &str {
    url.trim_start_matches("http://").trim_end_matches('/')
}

/// Builds a request's head. Each of `headers` ends with CRLF.
pub(super) fn build_request(method: &str, url: &str, path: &str, headers: &str) -> Vec<u8> {
    format!("{method} {path} HTTP/1.1\r\nhost: {}\r\n{headers}\r\n", get_authority(url)).into_bytes()
}

impl Connection {
    pub async fn open(url: &str) -> Result<Self> {
        let socket =
            TcpStream::connect(get_authority(url)).await.with_context(|| format!("cannot connect to {url}"))?;
        socket.set_nodelay(true)?;
        Ok(Self { socket, buffer: vec![0; BUFFER_LENGTH] })
    }

    /// Sends `request` and returns the status. It fails unless a `200` has the `expected` content, if that is given.
    pub async fn send_request(&mut self, request: &[u8], expected: Option<&[u8]>) -> Result<u16> {
        self.socket.write_all(request).await?;
        let mut filled_length = 0;
        let (status, content_length, head_length) = loop {
            filled_length += self.read_bytes(filled_length).await?;
            let mut headers = [httparse::EMPTY_HEADER; 32];
            let mut response = httparse::Response::new(&mut headers);
            if let httparse::Status::Complete(head_length) = response.parse(&self.buffer[..filled_length])? {
                let header = response.headers.iter().find(|it| it.name.eq_ignore_ascii_case("content-length"));
                let content_length: usize = header.map_or(Ok("0"), |it| str::from_utf8(it.value))?.parse()?;
                break (response.code.unwrap_or_default(), content_length, head_length);
            }
        };
        let expected = expected.filter(|_| status == 200);
        ensure!(expected.is_none_or(|it| it.len() == content_length), "a read has the wrong length {content_length}");
        let body_length = if request.starts_with(b"HEAD") || status == 304 { 0 } else { content_length };
        let (mut offset, mut range) = (0, head_length..filled_length);
        loop {
            let part = &self.buffer[range];
            ensure!(offset + part.len() <= body_length, "a response exceeds its length of {body_length}");
            ensure!(
                expected.is_none_or(|it| it[offset..].starts_with(part)),
                "a read has wrong bytes from {offset} on"
            );
            offset += part.len();
            if offset == body_length {
                return Ok(status);
            }
            range = 0..self.read_bytes(0).await?;
        }
    }

    async fn read_bytes(&mut self, offset: usize) -> Result<usize> {
        let length = self.socket.read(&mut self.buffer[offset..]).await?;
        ensure!(length > 0, "the connection ended within a response");
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn any_difference_from_the_expected_content_is_an_error() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, content) = (format!("http://{}", listener.local_addr().unwrap()), vec![7; 3 * BUFFER_LENGTH]);
        let served = content.clone();
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(async move || served)).into_future());
        let mut changed = content.clone();
        *changed.last_mut().unwrap() ^= 1;
        for (expected, is_ok) in [(&content[..], true), (&changed, false), (&content[1..], false)] {
            let mut connection = Connection::open(&url).await.unwrap();
            let result = connection.send_request(&build_request("GET", &url, "/", ""), Some(expected)).await;
            assert_eq!(result.ok(), is_ok.then_some(200));
        }
    }
}
