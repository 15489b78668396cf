//! Keeps links valid behind a reverse proxy that serves the gateway below a path.

use axum::extract::Request;
use axum::http::{HeaderValue, header};
use axum::response::Response;

/// The path that the proxy has removed from the request, such as `/archive`.
const PREFIX_HEADER: &str = "x-forwarded-prefix";

/// Accepts only a plain absolute path, so that the header cannot send a client to another host.
fn parse_prefix(value: &HeaderValue) -> Option<&str> {
    let prefix = value.to_str().ok()?.trim_end_matches('/');
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~%".contains(&byte);
    let is_name = |name: &str| !name.is_empty() && name.bytes().all(is_allowed);
    prefix.strip_prefix('/')?.split('/').all(is_name).then_some(prefix)
}

/// Puts the request's prefix before a `Location` that is an absolute path.
pub(super) async fn apply_forwarded_prefix(request: Request, next: axum::middleware::Next) -> Response {
    let prefix = request.headers().get(PREFIX_HEADER).and_then(parse_prefix).map(str::to_owned);
    let mut response = next.run(request).await;
    if let Some((prefix, location)) = prefix.zip(response.headers_mut().get_mut(header::LOCATION))
        && location.as_bytes().starts_with(b"/")
        && let Ok(value) = HeaderValue::from_bytes(&[prefix.as_bytes(), location.as_bytes()].concat())
    {
        *location = value;
    }
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_plain_path_is_a_prefix() {
        for (value, expected) in [("/archive", "/archive"), ("/a/b%20c/", "/a/b%20c")] {
            assert_eq!(parse_prefix(&HeaderValue::from_static(value)), Some(expected));
        }
        for value in ["", "/", "archive", "//example.org", "/\\example.org", "https://example.org", "/a?b", "/a, /b"] {
            assert_eq!(parse_prefix(&HeaderValue::from_static(value)), None, "{value}");
        }
    }
}
