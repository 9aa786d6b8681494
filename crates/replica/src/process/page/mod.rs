//! The status page. The browser asks every site itself, so a replica never calls out for it.

use crate::Replica;
use axum::{Json, Router, extract::State, http::header, response::IntoResponse, routing::get};
use serde_json::{Value, json};
use std::{net::SocketAddr, sync::Arc};

/// Nothing that a site reports can run, or load anything, even if the script were careless.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; \
                      connect-src 'self' http:; require-trusted-types-for 'script'";

pub fn routes(replica: Arc<Replica>) -> Router {
    let file = |kind: &'static str, text: &'static str| {
        let headers = [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)];
        get(async move || (headers, text).into_response())
    };
    Router::new()
        .route("/", file("text/html; charset=utf-8", include_str!("index.html")))
        .route("/page.css", file("text/css; charset=utf-8", include_str!("page.css")))
        .route("/page.js", file("text/javascript; charset=utf-8", include_str!("page.js")))
        .route("/sites", get(sites))
        .with_state(replica)
}

async fn sites(State(replica): State<Arc<Replica>>) -> Json<Value> {
    let (node, chain) = (&replica.node, &replica.chain);
    let roster = chain.head.with(|head| head.affairs.roster.clone());
    let http = roster.sites.iter().map(|card| SocketAddr::new(card.host, card.http_port));
    let origin = node.cluster.origin.fmt_with_dot().to_string();
    let (settings, sites) = (node.settings(), || node.cluster.group.sites());
    let row = |a| Vec::from_iter(sites().map(|b| settings.delays.round_trip(a, b).as_millis()));
    Json(json!({
        "origin": origin,
        "me": node.site,
        "http": http.collect::<Vec<_>>(),
        "round_trips_ms": Vec::from_iter(sites().map(row)),
        "tolerance_ms": settings.round_trip_tolerance_ms(),
    }))
}
