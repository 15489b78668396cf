//! Opens the TCP connections of HTTP requests: to the addresses that the policy allows, or to the `http_proxy`.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::Uri;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tower_service::Service;
use zinvault_config::address::AddressPolicy;

/// It includes the look-up of the name.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);
/// How long sent bytes may stay unacknowledged. A node lets a request body pause for 60 s.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(70);
/// Keeps the mapping of a NAT alive during a long poll.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);

/// Applies the policy to the very addresses that a connection uses, so a name cannot change after its check.
///
/// Without a policy it resolves the name of the proxy.
#[derive(Clone)]
struct Resolver(Option<Arc<AddressPolicy>>);

impl Service<Name> for Resolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let (policy, host) = (self.0.clone(), format!("{}:0", name.as_str()));
        Box::pin(async move {
            let addresses = match policy {
                Some(policy) => policy.resolve_address(&host).await?,
                None => tokio::net::lookup_host(host).await?.collect(),
            };
            Ok(addresses.into_iter())
        })
    }
}

/// It follows `http_proxy` and `no_proxy`.
#[derive(Clone)]
pub(super) struct Connector {
    pub policy: Arc<AddressPolicy>,
    pub proxies: Arc<Matcher>,
}

impl Service<Uri> for Connector {
    type Response = TokioIo<Socket>;
    type Error = Box<dyn std::error::Error + Send + Sync>;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let proxy_uri = self.proxies.intercept(&uri).map(|proxy| proxy.uri().clone());
        let is_proxy = proxy_uri.is_some();
        let mut connector = HttpConnector::new_with_resolver(Resolver((!is_proxy).then(|| self.policy.clone())));
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT));
        connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
        connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
        tokio::time::timeout(CONNECT_TIMEOUT, connector.call(proxy_uri.unwrap_or(uri)))
            .map(move |result| {
                let stream = result.map_err(|_| io::Error::from(io::ErrorKind::TimedOut))??.into_inner();
                zinvault_http::tune_sender(&stream);
                Ok(TokioIo::new(Socket { stream, is_proxy }))
            })
            .boxed()
    }
}

/// A connection to a node or to the proxy.
pub(super) struct Socket {
    stream: TcpStream,
    is_proxy: bool,
}

impl Connection for Socket {
    fn connected(&self) -> Connected {
        Connected::new().proxy(self.is_proxy)
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
