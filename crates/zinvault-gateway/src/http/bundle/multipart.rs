//! Splits a `multipart/form-data` body into its parts, in bounded memory.
//!
//! `multer` buffers all input that is ready, and all that precedes a boundary or the end of a part's headers. So it
//! reads from a channel, which gets the next bytes only when it cannot continue without them.

use std::convert::Infallible;
use std::future::poll_fn;
use std::task::{Context, Poll};

use axum::http::HeaderMap;
use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use zinvault_client::wire::{ErrorCode, WireError};

use crate::http::body::PartReader;

/// The most bytes that may be left without a boundary or an end of headers, and that may follow the last boundary.
const MAX_FRAMING_LENGTH: usize = 64 << 10;

fn build_syntax_error(cause: impl std::fmt::Display) -> WireError {
    WireError::new(ErrorCode::BadRequest, format!("the multipart body is malformed: {cause}"))
}

/// Passes the request's body to the parser.
struct Input<'a, 'b> {
    reader: PartReader<'a, 'b>,
    sender: mpsc::UnboundedSender<Result<Vec<u8>, Infallible>>,
}

impl Input<'_, '_> {
    /// Supplies bytes until `poll_parser` is ready.
    async fn feed_parser<T>(
        &mut self,
        mut poll_parser: impl FnMut(&mut Context<'_>) -> Poll<multer::Result<T>>,
    ) -> Result<T, WireError> {
        let mut unparsed_length = 0;
        loop {
            if let Poll::Ready(result) = poll_fn(|context| Poll::Ready(poll_parser(context))).await {
                return result.map_err(build_syntax_error);
            } else if unparsed_length > MAX_FRAMING_LENGTH {
                return Err(build_syntax_error(format_args!("no part begins within {MAX_FRAMING_LENGTH} bytes")));
            } else if self.sender.is_closed() {
                return Err(build_syntax_error("it ends before its last boundary"));
            } else if self.reader.is_finished {
                self.sender.close_channel();
            } else {
                let bytes = self.reader.read_part().await?;
                unparsed_length += bytes.len();
                let _ = self.sender.unbounded_send(Ok(bytes));
            }
        }
    }
}

/// What precedes the content of a part.
pub(super) struct PartHead {
    pub file_name: Option<String>,
    pub headers: HeaderMap,
}

pub(super) struct MultipartReader<'a, 'b> {
    input: Input<'a, 'b>,
    parser: multer::Multipart<'static>,
    field: Option<multer::Field<'static>>,
}

/// Returns the boundary in the `Content-Type` of a request.
pub(super) fn parse_boundary(content_type: Option<&str>) -> Result<String, WireError> {
    content_type.and_then(|text| multer::parse_boundary(text).ok()).ok_or_else(|| {
        let message =
            "a bundle needs `Content-Type: multipart/form-data` with a boundary, as `curl -F file=@FILE` sends";
        WireError::new(ErrorCode::BadRequest, message)
    })
}

impl<'a, 'b> MultipartReader<'a, 'b> {
    pub fn new(reader: PartReader<'a, 'b>, boundary: String) -> Self {
        let (sender, receiver) = mpsc::unbounded();
        Self { input: Input { reader, sender }, parser: multer::Multipart::new(receiver, boundary), field: None }
    }

    /// Starts the next part, once the last one has been read to its end. After the last part, it reads the rest of the body.
    pub async fn read_head(&mut self) -> Result<Option<PartHead>, WireError> {
        self.field = None;
        self.field = self.input.feed_parser(|context| self.parser.poll_next_field(context)).await?;
        let mut epilogue_length = 0;
        while self.field.is_none() && !self.input.reader.is_finished {
            epilogue_length += self.input.reader.read_part().await?.len();
            if epilogue_length > MAX_FRAMING_LENGTH {
                return Err(build_syntax_error(format_args!(
                    "over {MAX_FRAMING_LENGTH} bytes follow its last boundary"
                )));
            }
        }
        // Browsers and curl escape these three characters, and no other.
        let unescape_name = |name: &str| name.replace("%22", "\"").replace("%0D", "\r").replace("%0A", "\n");
        Ok(self.field.as_ref().map(|field| PartHead {
            file_name: field.file_name().map(unescape_name),
            headers: field.headers().clone(),
        }))
    }

    /// Returns the next bytes of the current part, or `None` at its end.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, WireError> {
        let Some(field) = &mut self.field else { return Ok(None) };
        self.input.feed_parser(|context| field.poll_next_unpin(context).map(Option::transpose)).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    use futures::{FutureExt, stream};
    use zinvault_ledger::ids::AccountId;

    use super::*;
    use crate::admission::Quota;
    use crate::http::body::{BUFFER_LENGTH, BodyChunks, PART_TIMEOUT, SLOW_BUFFER_LENGTH};

    async fn read_parts(chunks: &mut BodyChunks<'_>) -> Result<Vec<(String, Vec<u8>)>, WireError> {
        let reader = PartReader::new(&Quota::new("bytes", 1 << 30), AccountId::default(), chunks, BUFFER_LENGTH)?;
        let (mut reader, mut parts) = (MultipartReader::new(reader, "BOUNDARY".into()), Vec::new());
        while let Some(head) = reader.read_head().await? {
            let mut content = Vec::new();
            while let Some(chunk) = reader.read_chunk().await? {
                content.extend(chunk);
            }
            parts.push((head.file_name.unwrap(), content));
        }
        Ok(parts)
    }

    fn encode_body(parts: &[(String, Vec<u8>)]) -> Vec<u8> {
        let mut body = Vec::new();
        for (name, content) in parts {
            let name = name.replace('"', "%22");
            let head =
                format!("--BOUNDARY\r\nContent-Disposition: form-data; name=\"file\"; filename=\"{name}\"\r\n\r\n");
            body.extend([head.as_bytes(), content, b"\r\n"].concat());
        }
        [&body[..], b"--BOUNDARY--\r\n"].concat()
    }

    #[tokio::test(start_paused = true)]
    async fn parts_do_not_depend_on_where_the_body_is_split() {
        let parts = [
            ("a \"b\"; 100%.pdf".to_owned(), b"\r\n--BOUNDAR\r\r\n-".to_vec()),
            ("empty".to_owned(), Vec::new()),
            ("Müller/c".to_owned(), vec![b'\r'; 3 * SLOW_BUFFER_LENGTH as usize]),
        ];
        let body = encode_body(&parts);
        for split_index in (0..300).chain(body.len() - 30..body.len()) {
            let delays = [(Duration::ZERO, &body[..split_index]), (2 * PART_TIMEOUT, &body[split_index..])];
            let chunks = delays.map(|(delay, bytes)| (delay, Bytes::copy_from_slice(bytes)));
            let mut chunks = stream::iter(chunks)
                .then(async |(delay, bytes)| tokio::time::sleep(delay).map(|()| Ok(bytes)).await)
                .boxed();
            assert!(read_parts(&mut chunks).await.unwrap() == parts, "split_index {split_index}");
        }
    }

    #[tokio::test]
    async fn truncated_body_is_refused() {
        let body = encode_body(&[("a".into(), b"main".into()), ("b".into(), b"exhibit".into())]);
        for length in 0..body.len() - "\r\n".len() {
            let result = read_parts(&mut stream::iter([Ok(Bytes::copy_from_slice(&body[..length]))])).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::BadRequest, "length {length}");
        }
    }

    #[tokio::test]
    async fn endless_preamble_headers_or_epilogue_is_refused_early() {
        for start in [Vec::new(), b"--BOUNDARY\r\nX-Long: ".to_vec(), encode_body(&[("a".into(), Vec::new())])] {
            let chunk_count = AtomicUsize::new(0);
            let filler = stream::repeat(Bytes::from(vec![b'x'; 1 << 16]));
            let chunks =
                stream::iter([start.into()]).chain(filler).inspect(|_| _ = chunk_count.fetch_add(1, Ordering::Relaxed));
            assert_eq!(read_parts(&mut chunks.map(Ok)).await.unwrap_err().code, ErrorCode::BadRequest);
            assert!(chunk_count.into_inner() << 16 <= 3 * BUFFER_LENGTH as usize);
        }
    }
}
