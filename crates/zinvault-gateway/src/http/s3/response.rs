//! Changes to the responses of `s3s`: character references in XML, and the keep-alive of a long completion.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, stream};
use s3s::HttpResponse;
use s3s::xml::{Serialize, Serializer};

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
const XML_DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// As an extension of a response, replaces its body with white space until the root element is ready.
#[derive(Clone)]
pub(super) struct DeferredBody(pub Shared<BoxFuture<'static, Bytes>>);

/// Returns whether XML 1.0 can represent `text`.
pub(super) fn is_xml_text(text: &str) -> bool {
    !text.contains(|it| matches!(it, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}'))
}

/// Replaces control characters with references, as S3 does. A parser would turn a carriage return into a line feed.
fn escape_control_characters(xml: &[u8]) -> Bytes {
    let mut escaped = String::with_capacity(xml.len());
    for character in String::from_utf8_lossy(xml).chars() {
        if character.is_control() && !matches!(character, '\t' | '\n') {
            escaped += &format!("&#{};", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped.into()
}

pub(super) fn serialize_element(element: &impl Serialize) -> Bytes {
    let mut xml = Vec::new();
    // Writing to a vector cannot fail.
    let _ = element.serialize(&mut Serializer::new(&mut xml));
    escape_control_characters(&xml)
}

pub(super) fn convert_response(response: HttpResponse) -> Response {
    let (mut head, body) = response.into_parts();
    // An object's content is a stream, so a body that is in memory is XML.
    let body = match (head.extensions.remove(), body.bytes()) {
        (Some(DeferredBody(element)), _) => {
            let spaces = stream::repeat(()).then(|()| tokio::time::sleep(KEEP_ALIVE_INTERVAL)).map(|()| " ".into());
            let prolog = stream::iter([XML_DECLARATION.into()]).chain(spaces.take_until(element.clone()));
            Body::from_stream(prolog.chain(element.into_stream()).map(Ok::<Bytes, Infallible>))
        }
        (None, Some(xml)) => escape_control_characters(&xml).into(),
        (None, None) => Body::new(body),
    };
    Response::from_parts(head, body)
}
