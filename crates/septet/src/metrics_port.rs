//! The `--metrics` port of the commands that are no site.

use anyhow::{Context, Result};
use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use septet_client::guard::Guard;
use septet_server::Entrance;
use std::net::{SocketAddr, TcpListener};

/// Serves `page`, which is in the text format of OpenMetrics, as `/metrics`. Call it inside a tokio runtime.
pub(crate) fn serve_metrics(
    address: SocketAddr,
    page: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> Result<()> {
    let listener = TcpListener::bind(address).and_then(Entrance::of_listener);
    let listener = listener.with_context(|| format!("cannot serve metrics on {address}"))?;
    let reply = move || std::future::ready(([(CONTENT_TYPE, Guard::METRICS_TYPE)], page()));
    let routes = Router::new().route("/metrics", get(reply));
    tokio::spawn(septet_replica::process::serve_http(listener, routes, |_| false));
    Ok(())
}
