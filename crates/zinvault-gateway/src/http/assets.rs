//! The web page and the OpenAPI document, which are compiled into the program.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// The page handles tokens, so it loads and contacts nothing but its own gateway.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

macro_rules! embed_script {
    ($name:literal) => {
        (concat!("/", $name), "text/javascript", include_str!(concat!("../../web/static/", $name)))
    };
}

/// Each entry is a route, its media type and its content.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../web/static/index.html")),
    ("/style.css", "text/css", include_str!("../../web/static/style.css")),
    ("/v1/openapi.json", "application/json", include_str!("../../web/static/openapi.json")),
    embed_script!("api.js"),
    embed_script!("bundle.js"),
    embed_script!("dom.js"),
    embed_script!("download.js"),
    embed_script!("errors.js"),
    embed_script!("file-id.js"),
    embed_script!("file-picker.js"),
    embed_script!("files.js"),
    embed_script!("format.js"),
    embed_script!("history.js"),
    embed_script!("lookup.js"),
    embed_script!("main.js"),
    embed_script!("network.js"),
    embed_script!("plot.js"),
    embed_script!("private.js"),
    embed_script!("quote.js"),
    embed_script!("result-area.js"),
    embed_script!("selection.js"),
    embed_script!("session.js"),
    embed_script!("sha256.js"),
    embed_script!("upload-database.js"),
    embed_script!("upload-list.js"),
    embed_script!("upload-queue.js"),
    embed_script!("verify.js"),
    embed_script!("zip.js"),
];

pub(super) fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    ASSETS.iter().fold(Router::new(), |router, &(path, media_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
